#include "stream/client/account_fetcher.h"

#include <algorithm>
#include <utility>

#include "stream/client/range_fetcher.h"

namespace kestrel {
namespace {

/// A replica needs about this long to write its newest events.
constexpr Duration kRetryDelay = 2ms;

bool is_valid_reply(const AccountReply& reply, EventSpan events) {
  Sequence previous = reply.range.after;
  for (const StreamEvent& event : events) {
    if (event.account_id != reply.request.account_id ||
        event.sequence <= std::exchange(previous, event.sequence)) {
      return false;
    }
  }
  return previous <= reply.range.last && reply.range.last <= reply.request.range.last;
}

}  // namespace

AccountFetcher::AccountFetcher(const NodeContext& context, ReplicaSelector& selector)
    : transport_{context.transport},
      selector_{selector},
      malformed_count_{add_malformed_counter(context.metrics)} {}

AccountFetcher::QueryId AccountFetcher::start_query(const AccountRequest& request,
                                                    PageHandler on_page) {
  const QueryId query_id{request.account_id, ++query_count_};
  queries_.emplace(query_id, Query{request, std::move(on_page), {.unread_range = request.range}});
  requests_.add_request(query_id);
  return query_id;
}

void AccountFetcher::cancel_query(QueryId query_id) {
  queries_.erase(query_id);
  requests_.remove_request(query_id);
}

void AccountFetcher::on_reply(const Datagram& datagram, MonotonicTime now) {
  Bytes payload = datagram.payload;
  const auto reply = consume_value<AccountReply>(payload);
  if (!reply || datagram.source.role != Role::kSequencer || !decode_array(payload, reply_events_) ||
      !is_valid_reply(*reply, reply_events_)) {
    malformed_count_.add();
    return;
  }
  const AccountId account_id = reply->request.account_id;
  const auto entry = std::find_if(
      queries_.lower_bound({account_id, 0}), queries_.upper_bound({account_id, UINT64_MAX}),
      [&](const auto& candidate) { return candidate.second.request == reply->request; });
  if (entry == queries_.end() || entry->second.request != reply->request ||
      !add_reply(entry->first, entry->second, datagram.source, *reply, now)) {
    return;
  }
  selector_.on_reply(datagram.source);
  timer_.on_reply(entry->second.request_time, now);
  complete_query(entry->first);
}

/// A reply whose later parts are lost makes a shorter page.
void AccountFetcher::on_poll(MonotonicTime now) {
  std::vector<QueryId> partial_query_ids;
  requests_.send_due_requests(now, timer_.get_timeout(), [&](QueryId query_id) {
    Query& query = queries_.at(query_id);
    if (!query.page.events.empty()) {
      partial_query_ids.push_back(query_id);
      return;
    }
    query.request_time = now;
    transport_.send(selector_.select_replica(query.attempt_count++), MessageKind::kAccountRequest,
                    to_bytes(query.request), {});
  });
  for (const QueryId query_id : partial_query_ids) {
    complete_query(query_id);
  }
}

void AccountFetcher::complete_query(QueryId query_id) {
  requests_.remove_request(query_id);
  if (const auto query = queries_.extract(query_id)) {
    query.mapped().on_page(query.mapped().page);
  }
}

bool AccountFetcher::add_reply(QueryId query_id, Query& query, NodeId replica,
                               const AccountReply& reply, MonotonicTime now) {
  AccountPage& page = query.page;
  if (reply.range.is_empty()) {
    query.refusals.on_refusal(replica, reply.status, now);
    if (is_final_refusal(reply.status)) {
      page.refused_end = std::min(page.refused_end, reply.refused_end);
      page.next_day_start = std::min(page.next_day_start, reply.next_day_start);
    }
    if (query.attempt_count < kMaxRefusedAttemptCount) {
      requests_.add_request(query_id, now + kRetryDelay);
    } else if (query.refusals.is_final()) {
      page = {.is_trimmed = true,
              .refused_end = page.refused_end,
              .next_day_start = page.next_day_start};
    }
    return page.is_trimmed;
  }
  if (query.request.query != AccountQuery::kEvents) {
    page.events = reply_events_;
    page.change = reply.change;
    page.next_day_start = reply.next_day_start;
    page.unread_range.last = reply.range.after;
    return true;
  }
  if (reply.range.after != page.unread_range.after) {
    return false;
  }
  page.events.insert(page.events.end(), reply_events_.begin(), reply_events_.end());
  page.unread_range.after = reply.range.last;
  return reply.is_last_part || page.unread_range.is_empty();
}

}  // namespace kestrel
