add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)

# Adds every child of `parent_directory` that has a CMakeLists.txt.
function(kestrel_add_subdirectories parent_directory)
  file(GLOB list_files CONFIGURE_DEPENDS ${parent_directory}/*/CMakeLists.txt)
  foreach(list_file IN LISTS list_files)
    cmake_path(GET list_file PARENT_PATH directory)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# Builds the current directory as kestrel_<component>. The other arguments are its dependencies.
function(kestrel_add_library component)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp *.h)
  add_library(kestrel_${component} STATIC ${sources})
  set_target_properties(kestrel_${component} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(kestrel_${component}
                             PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(kestrel_${component} PUBLIC ${ARGN})
endfunction()
