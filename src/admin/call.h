#pragma once

#include "admin/arguments.h"
#include "admin/cluster_access.h"
#include "io/http_message.h"

namespace kestrel::admin {

class AuditMirror;

/// One API request, as its handler sees it.
class Call : public Arguments {
 public:
  /// Names the request at an index of a batch, for the error message.
  using SubjectFormatter = std::function<std::string(std::size_t index)>;

  Call(Arguments arguments, const ReceivedRequest& request, ClusterAccess& cluster,
       AuditMirror& audit, std::shared_ptr<LateReply> late_reply)
      : Arguments{std::move(arguments)},
        request_{request},
        cluster_{cluster},
        audit_{audit},
        late_reply_{std::move(late_reply)} {}

  [[nodiscard]] AccountId get_account_id() const { return get_value<AccountId>("account_id"); }
  [[nodiscard]] std::string_view get_body() const { return request_.body; }
  [[nodiscard]] ClusterAccess& get_cluster() const { return cluster_; }
  [[nodiscard]] AuditMirror& get_audit() const { return audit_; }

  /// Returns whether the client has closed its connection.
  [[nodiscard]] bool is_abandoned() const { return request_.is_abandoned(); }
  /// Returns the time since the request arrived, including its retries.
  [[nodiscard]] Duration get_age() const { return read_clocks().monotonic - request_.receive_time; }
  /// A query returns this to be called again shortly. Meanwhile it occupies no thread.
  [[nodiscard]] static tl::unexpected<ApiError> retry_later() {
    return tl::unexpected{ApiError{kDeferred}};
  }

  /// Applies `batch` atomically. Returns {request_id, sequence, duplicate}.
  [[nodiscard]] ApiResult<Json> submit_batch(std::span<const AdminRequest> batch,
                                             const SubjectFormatter& format_subject);
  [[nodiscard]] ApiResult<Json> submit_request(const AdminRequest& request,
                                               const std::string& subject);

  /// Returns the stream's newest sequence, which this call's reads then have to reflect.
  [[nodiscard]] ApiResult<Sequence> begin_read();
  /// Valid once begin_read has succeeded.
  [[nodiscard]] ClusterReader& get_reader() const { return *reader_; }

  // These include begin_read.
  [[nodiscard]] ApiResult<LedgerSnapshot> fetch_ledger();
  [[nodiscard]] ApiResult<> visit_reference_data(
      const std::function<void(const ReferenceData&)>& visit);

  /// Sets `field` if the argument `name` is present, and otherwise marks it as kept.
  template <typename Value, typename Field>
  void set_or_keep(const std::string& name, Field& field, KeptFields& kept_fields,
                   std::uint8_t field_mask) const {
    if (const auto value = find_value<Value>(name)) {
      field = static_cast<Field>(*value);
    } else {
      kept_fields.mask |= field_mask;
    }
  }

 private:
  const ReceivedRequest& request_;
  ClusterAccess& cluster_;
  AuditMirror& audit_;
  std::shared_ptr<LateReply> late_reply_;  // Null for a query.
  std::shared_ptr<ClusterReader> reader_;
};

}  // namespace kestrel::admin
