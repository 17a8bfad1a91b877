#include "recovery/audit_files.h"

#include <sys/stat.h>

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <random>
#include <set>
#include <thread>

#include "admin/audit/audit_mirror.h"
#include "admin/audit/audit_record.h"
#include "admin/audit/kill_row_export.h"
#include "admin/audit/old_kill_records.h"
#include "config/whole_file.h"
#include "core/directory.h"
#include "recovery/file_copy.h"
#include "recovery/new_generation.h"

namespace kestrel {
namespace {

namespace fs = std::filesystem;

/// An early release's record of an action that returns a password has only the first half of the
/// key.
std::optional<AuditedRequest> parse_request_key(Json& record) {
  if (const auto identity = admin::find_attempt_identity(record)) {
    return AuditedRequest{identity->request.request_id, identity->request.request_id_high,
                          identity->request_hash};
  }
  if (record["request_id"].is_string()) {
    const admin::RequestKey key = admin::make_request_key(
        record["request_id"].get<std::string>(),
        record["operator_firm"].is_string() ? record["operator_firm"].get<std::string>() : "");
    return AuditedRequest{key.id, key.id_high};
  }
  if (record["request_key"].is_string()) {
    return AuditedRequest{
        RequestId{std::stoull(record["request_key"].get<std::string>(), nullptr, 16)}};
  }
  return std::nullopt;
}

/// One copy of an audit file. A line has the same offset in every copy.
class FileCopy {
 public:
  explicit FileCopy(const fs::path& path)
      : path_{path}, stream_{path, std::ios::binary}, checksums_{path} {}

  [[nodiscard]] const fs::path& get_path() const { return path_; }
  [[nodiscard]] bool has_intact_record(std::uint64_t offset, std::string_view line) const {
    return admin::AuditStore::is_valid_line(line) &&
           (offset >= checksums_.get_covered_size() || !checksums_.is_changed_line(line));
  }
  [[nodiscard]] bool is_intact_line(std::uint64_t offset, std::string_view line) const {
    return has_intact_record(offset, line) && !admin::AuditStore::is_displaced_line(line, offset);
  }

  /// Returns std::nullopt if no whole line starts at `offset`. A failed read gives an empty line.
  std::optional<std::string> read_line(std::uint64_t offset) {
    if (offset != offset_ || !stream_) {
      stream_.clear();
      stream_.seekg(static_cast<std::streamoff>(offset));
    }
    std::string line;
    std::getline(stream_, line);
    offset_ = offset + line.size() + 1;
    return stream_.eof() ? std::nullopt : std::optional{stream_ ? line : std::string{}};
  }

 private:
  fs::path path_;
  std::ifstream stream_;
  admin::LineChecksums checksums_;
  std::uint64_t offset_ = 0;
};

/// Returns std::nullopt at the end of the longest copy.
Result<std::optional<std::string>> select_line(std::span<FileCopy> copies, std::uint64_t offset) {
  std::optional<std::string> selected_line;
  const FileCopy* corrupt_copy = nullptr;
  for (FileCopy& copy : copies) {
    auto line = copy.read_line(offset);
    if (!line || line == selected_line) {
      continue;
    }
    if (!copy.is_intact_line(offset, *line)) {
      corrupt_copy = &copy;
    } else if (selected_line) {
      return make_error(
          "the copies of the audit file {} differ at byte {}; stop the admin node whose copy is "
          "wrong, and move that file aside",
          copy.get_path().filename().string(), offset);
    } else {
      selected_line = std::move(line);
    }
  }
  if (!selected_line && corrupt_copy != nullptr) {
    return make_error("no copy of the audit file {} has an intact line at byte {}",
                      corrupt_copy->get_path().filename().string(), offset);
  }
  return selected_line;
}

Result<> merge_copies(std::span<FileCopy> copies, const fs::path& path) {
  const fs::path partial_path = path.string() + ".partial";
  std::ofstream output{partial_path, std::ios::binary};
  fs::permissions(partial_path, kPrivateFileMode);
  for (std::uint64_t offset = 0;;) {
    const auto line = select_line(copies, offset);
    KESTREL_RETURN_IF_ERROR(line);
    if (!*line) {
      break;
    }
    output << **line << '\n';
    offset += (*line)->size() + 1;
  }
  if (output.close(); !output) {
    return make_errno_error("cannot write {}", partial_path.string());
  }
  KESTREL_RETURN_IF_ERROR(sync_file_system(path.parent_path()));
  fs::rename(partial_path, path);
  return {};
}

/// Brings `directory` up to date with the files of `node`.
Result<> copy_node_files(const LocalCluster& cluster, const NodeConfig& node,
                         const fs::path& directory) {
  // A node that has run leaves a file, so an empty directory is a lost or an unmounted disk.
  const bool is_on_this_host =
      cluster.is_local_node(node.id) && !list_data_files(node.data_directory).empty();
  fs::create_directories(directory);
  if (is_on_this_host) {
    const fs::path source = node.id.role == Role::kSequencer
                                ? admin::get_fallback_directory(node.data_directory)
                                : node.data_directory;
    for (const fs::path& path : list_audit_files(source)) {
      if (const fs::path checksums_path = admin::LineChecksums::get_path(path);
          fs::exists(checksums_path)) {
        copy_regular_file(checksums_path, directory / checksums_path.filename());
      }
      copy_regular_file(path, directory / path.filename());
    }
  }
  const auto store = admin::AuditStore::open(directory, "");
  KESTREL_RETURN_IF_ERROR(store);
  const auto result = admin::copy_audit_files(cluster.get_deployment(), node, **store);
  return is_on_this_host ? Result<>{} : result;
}

/// Also accepts the spools of the cluster directory's owner, because root may take the backup.
Result<std::vector<Json>> read_spooled_records(const LocalCluster& cluster) {
  const fs::path directory = cluster.get_deployment().get_directory();
  struct stat status{};
  if (::stat(directory.c_str(), &status) != 0) {
    return make_errno_error("cannot read the owner of {}", directory.native());
  }
  std::vector<Json> records;
  for (const NodeId node_id : cluster.get_local_nodes()) {
    if (node_id.role == Role::kAdmin) {
      const auto node_records = admin::read_spool(cluster.get_deployment(), node_id, status.st_uid);
      KESTREL_RETURN_IF_ERROR(node_records);
      records.insert(records.end(), node_records->begin(), node_records->end());
    }
  }
  return records;
}

struct SalvagedFile {
  std::uint64_t size = 0;  // Of the source's whole lines.
  std::optional<std::uint64_t> first_corrupt_offset;
};

Result<SalvagedFile> copy_intact_lines(const fs::path& source, const fs::path& destination) {
  const FileCopy copy{source};
  std::ifstream input{source, std::ios::binary};
  std::ofstream output{destination, std::ios::binary};
  SalvagedFile file;
  std::uint64_t output_size = 0;
  for (std::string line; std::getline(input, line) && !input.eof(); file.size += line.size() + 1) {
    if (copy.has_intact_record(file.size, line)) {
      const std::string relocated_line = admin::AuditStore::relocate_line(line, output_size);
      output << relocated_line << '\n';
      output_size += relocated_line.size() + 1;
    }
    if (!file.first_corrupt_offset && !copy.is_intact_line(file.size, line)) {
      file.first_corrupt_offset = file.size;
    }
  }
  if (!input.eof()) {
    return make_errno_error("cannot read {}", source.string());
  }
  if (output.close(); !output) {
    return make_errno_error("cannot write {}", destination.string());
  }
  return file;
}

}  // namespace

std::vector<Sequence> list_unaudited_sequences(const fs::path& directory,
                                               std::span<const CompletedRequest> requests) {
  const AuditedRequests audited_requests = read_audited_requests({&directory, 1});
  // The sequence of a kill rises once the engines have confirmed it.
  std::set<RequestId> audited_ids;
  for (const auto& [sequence, key] : audited_requests) {
    audited_ids.insert(key.id);
  }
  std::set<Sequence> sequences;
  for (const CompletedRequest& request : requests) {
    if (request.status == RequestStatus::kOk && request.sequence != Sequence{} &&
        !audited_requests.contains(request.sequence) && !audited_ids.contains(request.request_id)) {
      sequences.insert(request.sequence);
    }
  }
  return {sequences.begin(), sequences.end()};
}

Result<std::vector<std::string>> salvage_audit_files(const fs::path& source, AuditSizes min_sizes,
                                                     const fs::path& destination) {
  KESTREL_RETURN_IF_ERROR(create_durable_directories(destination));
  std::vector<std::string> losses;
  for (const fs::path& path : list_audit_files(source)) {
    const std::string name = path.filename();
    const auto file = copy_intact_lines(path, destination / name);
    KESTREL_RETURN_IF_ERROR(file);
    if (file->first_corrupt_offset) {
      // A line must have the same offset in every file of one name.
      fs::rename(destination / name, destination / ("salvaged-" + name));
      losses.push_back(fmt::format("the audit file {} has a corrupt line at byte {}", name,
                                   *file->first_corrupt_offset));
    }
    if (file->size < min_sizes[name]) {
      losses.push_back(
          fmt::format("the audit file {} ends at byte {}, but was synced through byte {}", name,
                      file->size, min_sizes[name]));
    }
    min_sizes.erase(name);
  }
  for (const auto& [name, size] : min_sizes) {
    losses.push_back(fmt::format("the audit file {} is missing", name));
  }
  return losses;
}

Result<> merge_audit_files(std::span<const fs::path> sources, const fs::path& destination) {
  KESTREL_RETURN_IF_ERROR(create_durable_directories(destination));
  std::map<fs::path, std::vector<fs::path>> paths_by_name;
  for (const fs::path& source : sources) {
    for (const fs::path& path : list_audit_files(source)) {
      paths_by_name[path.filename()].push_back(path);
    }
  }
  for (const auto& [name, paths] : paths_by_name) {
    std::vector<FileCopy> copies{paths.begin(), paths.end()};
    KESTREL_RETURN_IF_ERROR(merge_copies(copies, destination / name));
  }
  return sync_file_system(destination);
}

Result<> write_kill_records(const fs::path& directory, std::span<const Json> records) {
  if (records.empty()) {
    return {};
  }
  std::random_device random_source;
  const auto store = admin::AuditStore::open(
      directory, fmt::format("kills-{:08x}{:08x}.jsonl", random_source(), random_source()));
  KESTREL_RETURN_IF_ERROR(store);
  for (const Json& record : records) {
    (*store)->append_record((*store)->allocate_number(), record);
  }
  return (*store)->sync_own_file();
}

Result<std::vector<std::string>> copy_audit_record(const LocalCluster& cluster,
                                                   const SurvivingState& state,
                                                   const fs::path& destination) {
  constexpr int kMaxAttemptCount = 8;  // The newest actions' outcomes may still be on their way.
  constexpr Duration kRetryInterval = 250ms;
  const fs::path staging_path = destination / "copies";
  // Read before the files, because a node removes its spool once its file has the records.
  const auto spooled_records = read_spooled_records(cluster);
  KESTREL_RETURN_IF_ERROR(spooled_records);
  KESTREL_RETURN_IF_ERROR(write_kill_records(destination, *spooled_records));
  KESTREL_RETURN_IF_ERROR(
      write_kill_records(destination, admin::make_kill_records(state.kill_audit_rows)));
  for (int attempt = 1;; ++attempt) {
    std::vector<fs::path> sources;
    std::vector<std::string> unread_names;
    for (const NodeConfig& node : cluster.get_deployment().nodes) {
      const std::string name = format_node_name(node.id);
      if (node.id.role == Role::kAdmin &&
          !copy_node_files(cluster, node, sources.emplace_back(staging_path / name))) {
        unread_names.push_back(name);
      } else if (node.id.role == Role::kSequencer) {  // Each replica has the same records.
        std::ignore = copy_node_files(cluster, node, sources.emplace_back(staging_path / name));
      }
    }
    KESTREL_RETURN_IF_ERROR(merge_audit_files(sources, destination));
    const auto sequences =
        unread_names.empty()
            ? std::vector<Sequence>{}
            : list_unaudited_sequences(destination, state.next_genesis.completed_requests);
    if (sequences.empty()) {
      fs::remove_all(staging_path);
      return unread_names;
    }
    if (attempt == kMaxAttemptCount) {
      return make_error(
          "cannot read the admin node {}, and no other has the audit record of the action at "
          "sequence {}",
          fmt::join(unread_names, " or "), sequences.front());
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
}

Result<std::vector<std::string>> collect_kill_records(const LocalCluster& cluster,
                                                      const SurvivingState& state) {
  const Deployment& deployment = cluster.get_deployment();
  const auto& node_ids = cluster.get_local_nodes();
  const auto admin_id = std::ranges::find(node_ids, Role::kAdmin, &NodeId::role);
  const bool has_admin = admin_id != node_ids.end();
  const fs::path destination = has_admin ? deployment.find_node(*admin_id)->data_directory
                                         : deployment.get_directory() / "kill-records";
  for (const SourceSummary& source : state.sources) {
    const std::array directories{admin::get_fallback_directory(source.directory), destination};
    if (!list_audit_files(directories.front()).empty()) {
      KESTREL_RETURN_IF_ERROR(merge_audit_files(directories, destination));
    }
  }
  KESTREL_RETURN_IF_ERROR(
      write_kill_records(destination, admin::make_kill_records(state.kill_audit_rows)));
  if (has_admin || list_audit_files(destination).empty()) {
    return {};
  }
  return std::vector{fmt::format(
      "this host has no admin node: copy the files in {} to an admin node's data directory before "
      "it starts",
      destination.string())};
}

AuditedRequests read_audited_requests(std::span<const fs::path> directories) {
  AuditedRequests requests;
  for (const fs::path& directory : directories) {
    for (const fs::path& path : list_audit_files(directory)) {
      std::ifstream stream{path, std::ios::binary};
      for (std::string line; std::getline(stream, line);) {
        Json record = admin::AuditStore::is_valid_line(line) ? Json::parse(line) : Json{};
        if (const auto key = parse_request_key(record);
            key && record["sequence"].is_number_unsigned()) {
          requests.emplace(Sequence{record["sequence"].get<std::uint64_t>()}, *key);
        }
      }
    }
  }
  return requests;
}

std::vector<fs::path> list_audit_files(const fs::path& directory) {
  std::vector<fs::path> paths;
  if (fs::exists(directory)) {
    paths.assign(fs::directory_iterator{directory}, {});
  }
  std::erase_if(paths, [](const fs::path& path) { return path.extension() != ".jsonl"; });
  return paths;
}

}  // namespace kestrel
