#include <gtest/gtest.h>

#include "storage/posix_disk.h"
#include "support/memory_disk.h"
#include "support/scratch_files.h"

namespace kestrel {
namespace {

using FileTest = ScratchFilesTest;

ByteBuffer make_bytes(std::size_t size, int value) {
  return ByteBuffer(size, static_cast<std::byte>(value));
}

void expect_file_semantics(Disk& disk) {
  EXPECT_FALSE(disk.open_file("first"));
  const FilePointer file = disk.open_writable_file("first").value();
  ASSERT_TRUE(file->write(0, make_bytes(1000, 1)));
  ASSERT_TRUE(file->resize(10));
  ASSERT_TRUE(file->write(20, make_bytes(5, 2)));
  ASSERT_TRUE(file->sync());
  ASSERT_TRUE(disk.rename_file("first", "second"));
  const FilePointer reader = disk.open_file("second").value();
  ASSERT_TRUE(disk.unlink_file("second"));
  EXPECT_TRUE(disk.list_files().value().empty());
  ByteBuffer bytes(100);
  EXPECT_EQ(reader->get_size().value(), 25);
  EXPECT_EQ(reader->read(9, bytes).value(), 16);
  EXPECT_EQ(bytes[0], std::byte{1});
  EXPECT_EQ(bytes[1], std::byte{0});
  EXPECT_EQ(bytes[15], std::byte{2});
  EXPECT_EQ(reader->read(99, bytes).value(), 0);
}

TEST_F(FileTest, PosixAndMemoryFilesBehaveAlike) {
  MemoryDisk memory_disk;
  expect_file_semantics(memory_disk);
  expect_file_semantics(*open_posix_disk(directory_ / "data", directory_ / "marker").value());
}

TEST_F(FileTest, MemoryFileLosesUnsyncedWritesAndFailsAtBadSectors) {
  MemoryDisk disk;
  const FilePointer file = disk.open_writable_file("file").value();
  ASSERT_TRUE(file->write(0, make_bytes(2000, 1)));
  ASSERT_TRUE(file->sync());
  ASSERT_TRUE(file->write(1000, make_bytes(9000, 2)));
  disk.lose_power();
  EXPECT_EQ(disk.read_file("file").value(), make_bytes(2000, 1));
  disk.add_bad_sector("file", 600);
  ByteBuffer bytes(512);
  EXPECT_TRUE(file->read(0, bytes));
  EXPECT_FALSE(file->read(1, bytes));
  ASSERT_TRUE(file->write(512, make_bytes(512, 1)));
  EXPECT_EQ(disk.read_file("file").value(), make_bytes(2000, 1));
}

}  // namespace
}  // namespace kestrel
