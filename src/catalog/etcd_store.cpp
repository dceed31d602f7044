#include "catalog/etcd_store.hpp"

#include <fmt/format.h>
#include <openssl/evp.h>

#include <condition_variable>
#include <map>
#include <queue>

#include "base/text.hpp"
#include "catalog/checked_value.hpp"
#include "security/credentials.hpp"

namespace troth::catalog {
namespace {

// How long a try may go unanswered before another joins it. Both stay open, so a slow cluster gets through.
constexpr Duration min_patience = 200ms;
constexpr Duration max_patience = 2s;
constexpr Duration try_limit = 5s;
constexpr std::size_t slow_bytes_a_millisecond = 200;  // copies of a large try would fill such a link
constexpr Duration retry_pause = 20ms;
constexpr int compared_keys = 8192;  // the layout, the receipts and the coordinator sort first
// Up to 3.4.16 the gateway says this in place of any answer of over 4 MiB.
constexpr std::string_view too_large = "larger than max";
// etcd's usual limit counts a commit's five outer operations, and its mark, tally, receipt and two echoes.
static_assert(max_transaction_keys + 5 + 5 <= 128);

// The replies to one call's tries, each with the number of its endpoint.
class Mailbox {
 public:
  void put(std::size_t choice, Reply reply) {
    const std::scoped_lock lock(mutex_);
    replies_.emplace(choice, std::move(reply));
    arrived_.notify_one();
  }

  std::optional<std::pair<std::size_t, Reply>> take(Instant deadline) {
    std::unique_lock lock(mutex_);
    if (!arrived_.wait_until(lock, deadline, [&] { return !replies_.empty(); })) return std::nullopt;
    auto first = std::move(replies_.front());
    replies_.pop();
    return first;
  }

 private:
  std::mutex mutex_;
  std::condition_variable arrived_;
  std::queue<std::pair<std::size_t, Reply>> replies_;
};

const unsigned char* bytes_of(const std::string& text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

std::string to_base64(const std::string& plain) {
  std::string coded((plain.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(coded.data()), bytes_of(plain),
                  static_cast<int>(plain.size()));
  return coded;
}

// The gateway leaves out whatever is empty, zero or false.
std::string bytes_field(const json& message, const char* name) {
  const std::string coded = message.value(name, "");
  std::string plain(coded.size() / 4 * 3, '\0');
  if (EVP_DecodeBlock(reinterpret_cast<unsigned char*>(plain.data()), bytes_of(coded),
                      static_cast<int>(coded.size())) < 0) {
    throw std::runtime_error("etcd's answer is malformed");
  }
  plain.resize(plain.size() - (coded.ends_with("==") ? 2 : static_cast<std::size_t>(coded.ends_with('='))));
  return plain;
}

std::int64_t number_field(const json& message, const char* name) {
  return std::stoll(message.value(name, "0"));
}

json has_revision(const std::string& key, std::int64_t revision, const char* relation = "EQUAL") {
  return {{"key", to_base64(key)},
          {"target", "MOD"},
          {"result", relation},
          {"mod_revision", std::to_string(revision)}};
}

json has_value(const std::string& key, const std::string& value) {
  return {{"key", to_base64(key)},
          {"target", "VALUE"},
          {"result", "EQUAL"},
          {"value", to_base64(add_checksum(key, value))}};
}

json put_request(const std::string& key, const std::string& value) {
  return {{"request_put", {{"key", to_base64(key)}, {"value", to_base64(add_checksum(key, value))}}}};
}

// The first key after all that begin with `prefix`. To etcd, a zero byte is the end of every key.
std::string end_of(const std::string& prefix) {
  std::string end = prefix.substr(0, prefix.find_last_not_of('\xff') + 1);
  if (end.empty()) return {'\0'};
  end.back() = static_cast<char>(static_cast<unsigned char>(end.back()) + 1);
  return end;
}

// With no `end`, for the one key. A `revision` of 0 is the latest.
json range_request(const std::string& key, const std::string& end = "", std::int64_t revision = 0,
                   int page_records = 0) {
  json range{{"key", to_base64(key.empty() ? std::string{'\0'} : key)}};
  if (!end.empty()) range.update({{"range_end", to_base64(end)}, {"limit", std::to_string(page_records)}});
  if (revision != 0) range["revision"] = std::to_string(revision);
  return {{"request_range", range}};
}

const json& range_in(const json& answer, std::size_t index = 0) {
  return answer.at("responses").at(index).at("response_range");
}

json pairs_in(const json& answer, std::size_t index = 0) {
  return range_in(answer, index).value("kvs", json::array());
}

// The member's latest, whichever was read.
std::int64_t revision_in(const json& answer) {
  return number_field(range_in(answer).at("header"), "revision");
}

}  // namespace

std::optional<json> call_etcd(Network& network, const std::string& endpoint, const std::string& path,
                              const json& request, Instant deadline) {
  const Reply reply = network.call(Request{endpoint, path, request.dump()}, deadline);
  return reply.ok ? std::optional(json::parse(reply.body)) : std::nullopt;
}

bool EtcdStore::persist(const std::function<json()>& compose, const Accept& accept, Instant deadline) {
  const auto mailbox = std::make_shared<Mailbox>();
  const Instant began = now();
  // When every answer is slow, more tries only make them slower.
  const Duration patience = std::clamp(2 * usual_time_.load(), min_patience, max_patience);
  Instant next_try = began;
  std::size_t choice = favourite_;
  std::size_t unanswered = 0;
  bool first = true;
  std::map<std::size_t, std::string> asked;  // by choice
  while ((first || now() < deadline) && !network_.stopped()) {
    if (now() >= next_try) {
      const std::vector<std::string> endpoints = place_.endpoints(!first);
      if (endpoints.empty()) break;
      first = false;
      ++unanswered;
      asked[choice] = endpoints[choice % endpoints.size()];
      std::string request = compose().dump();
      const Duration sending = std::chrono::milliseconds(request.size() / slow_bytes_a_millisecond);
      network_.send({asked[choice], "/v3/kv/txn", std::move(request), true},
                    std::min(deadline, now() + try_limit + sending),
                    [mailbox, choice](Reply reply) { mailbox->put(choice, std::move(reply)); });
      ++choice;
      next_try = now() + sending + std::max(patience, (now() - began) / 4);
    }
    auto arrival = mailbox->take(std::min({next_try, deadline, now() + retry_pause}));
    if (!arrival) continue;
    auto& [chosen, reply] = *arrival;
    bool accepted = false;
    try {
      accepted = reply.ok && accept(json::parse(reply.body), asked.at(chosen));
    } catch (const std::exception& malformed) {
      reply = {.body = malformed.what()};
    }
    if (!reply.ok && reply.body.find(too_large) != std::string::npos)
      page_records_ = std::max(1, page_records_ / 2);
    // A member that fails the guard would do so again.
    if (accepted || (reply.ok && !place_.guard)) favourite_ = choice = chosen;
    if (reply.ok || !reply.maybe_delivered) --unanswered;
    if (!reply.ok && place_.on_failure) place_.on_failure(std::string(clip(reply.body, 200)));
    const std::scoped_lock lock(mutex_);
    last_failure_ = reply.ok ? "" : std::string(clip(reply.body, 200));
    if (accepted) {
      usual_time_ = (7 * usual_time_.load() + std::min<Duration>(now() - began, patience)) / 8;
      break;
    }
    next_try = std::min(next_try, now() + retry_pause);
  }
  return unanswered > 0;
}

bool EtcdStore::persist_echoed(const std::vector<std::string>& keys, const std::function<json()>& compose,
                               const Accept& accept, Instant deadline) {
  if (!place_.echo_of) return persist(compose, accept, deadline);
  const auto compose_all = [&] {
    json request = compose();
    for (const char* branch : {"success", "failure"}) {
      for (const std::string& key : keys) {
        request[branch].push_back(range_request(key));
        request[branch].push_back(range_request(place_.echo_of(key)));
      }
    }
    return request;
  };
  const auto accept_sound = [&](const json& answer, const std::string& endpoint) {
    for (std::size_t index = answer.at("responses").size() - 2 * keys.size(); const std::string& key : keys) {
      require_echo(key, pairs_in(answer, index), pairs_in(answer, index + 1), endpoint, deadline);
      index += 2;
    }
    return accept(answer, endpoint);
  };
  return persist(compose_all, accept_sound, deadline);
}

void EtcdStore::require_echo(const std::string& key, const json& pairs, const json& echoes,
                             const std::string& endpoint, Instant deadline) {
  if (echoes.empty()) return;
  const std::int64_t written = number_field(echoes.at(0), "mod_revision");
  if (!pairs.empty()) {
    const std::int64_t revision = number_field(pairs.at(0), "mod_revision");
    // An earlier release writes no echo, and never a value that another process has written.
    const bool is_anothers = value_of(pairs.at(0)) != value_of(echoes.at(0));
    if (revision == written || (revision > written && is_anothers)) return;
  } else if (key == place_.records + leader_key) {
    // The operator may delete that. It is then still in the history, where a hidden one is not.
    const std::optional<json> then =
        call_etcd(network_, endpoint, "/v3/kv/range", range_request(key, "", written).front(),
                  std::min(deadline, now() + max_patience));
    if (then && !then->value("kvs", json::array()).empty()) return;
  }
  throw std::runtime_error(
      fmt::format("{} is damaged or was edited; mend it, or to take it as it is, delete {}", endpoint,
                  place_.echo_of(key)));
}

json EtcdStore::guards() const {
  if (!place_.guard) return json::array();
  const auto [least, exact] = place_.guard();
  json all = json::array();
  if (exact) all.push_back(exact->value ? has_value(exact->key, *exact->value) : has_revision(exact->key, 0));
  if (least.version != absent)
    all.push_back(has_revision(least.key, static_cast<std::int64_t>(least.version - 1), "GREATER"));
  return all;
}

std::optional<std::string> EtcdStore::value_of(const json& pair) const {
  return strip_checksum(bytes_field(pair, "key"), bytes_field(pair, "value"), place_.may_be_bare);
}

std::optional<EtcdStore::Page> EtcdStore::read_page(const std::string& from, const std::string& end,
                                                    std::int64_t& revision, Instant deadline) {
  Page page;
  bool whole = false;
  bool pinned = revision != 0;
  const auto compose = [&] {
    return json{{"compare", guards()},
                {"success", json::array({range_request(from, end, revision, page_records_)})}};
  };
  const auto accept = [&](const json& answer, const std::string& endpoint) {
    if (!answer.value("succeeded", false)) return false;
    const json pairs = pairs_in(answer);
    if (!pinned) revision = revision_in(answer);
    if (!page.records.empty() && pairs.size() != page.records.size()) return false;
    page.records.resize(pairs.size());
    for (std::size_t index = 0; const json& pair : pairs) {
      std::optional<Record>& record = page.records[index++];
      if (record) continue;
      const std::string key = bytes_field(pair, "key");
      const bool is_past = number_field(pair, "mod_revision") <= revision_in(answer);
      if (std::optional<std::string> value = value_of(pair); value && is_past) {
        record = {key.substr(place_.records.size()), std::move(*value), version_of(pair)};
      } else if (place_.set_aside) {
        place_.set_aside({key, bytes_field(pair, "value"), version_of(pair)});
      } else {
        page.damaged[index - 1] = endpoint;
      }
    }
    if (!place_.set_aside && std::ranges::count(page.records, false, &std::optional<Record>::has_value) > 0) {
      if (pinned) throw std::runtime_error("a record is damaged in the etcd at " + endpoint);
      return true;  // other tries that are under way read other revisions, so their records cannot fill in
    }
    if (range_in(answer).value("more", false)) {
      const std::optional<Record>& last = page.records.back();
      page.next = (last ? place_.records + last->key : bytes_field(pairs.back(), "key")) + '\0';
    }
    page.source = endpoint;
    return whole = true;
  };
  const auto ask = [&] { persist_echoed({place_.records + leader_key}, compose, accept, deadline); };
  ask();
  if (!whole && !std::exchange(pinned, true) && !page.damaged.empty()) ask();
  return whole ? std::optional(std::move(page)) : std::nullopt;
}

Version EtcdStore::version_of(const json& pair) const {
  return place_.version_base + static_cast<Version>(number_field(pair, "mod_revision"));
}

EtcdStore::Stamps EtcdStore::stamps_of(const Page& page) const {
  Stamps stamps;
  for (const std::optional<Record>& record : page.records) {
    if (record) stamps.emplace_back(place_.records + record->key, record->version);
  }
  if (!page.next.empty()) stamps.emplace_back();
  return stamps;
}

EtcdStore::Stamps EtcdStore::stamps_in(const json& answer) const {
  Stamps stamps;
  for (const json& pair : pairs_in(answer)) stamps.emplace_back(bytes_field(pair, "key"), version_of(pair));
  if (range_in(answer).value("more", false)) stamps.emplace_back();
  return stamps;
}

std::optional<EtcdStore::Page> EtcdStore::read_agreed_page(const std::string& from, const std::string& end,
                                                           std::int64_t& revision, Instant deadline) {
  std::map<std::string, Stamps> claims;  // about `revision`
  do {
    const std::int64_t wanted = revision;
    std::optional<Page> page = read_page(from, end, revision, deadline);
    if (!page) break;
    const Stamps stamps = claims[page->source] = stamps_of(*page);
    json request = range_request(from, end, wanted, std::max(1, static_cast<int>(page->records.size())));
    request.front()["keys_only"] = true;
    if (wanted != 0) {
      // One that differs may have been for a shorter page.
      std::erase_if(claims, [&](const auto& claim) { return claim.second != stamps; });
      const auto agreed = confirm(claims, page->source, request, &EtcdStore::stamps_in, deadline);
      if (!agreed) break;
      if (agreed == stamps) return page;
      continue;
    }
    // A member that has skipped a write is right about its own revision, so the second reads its latest too.
    // It is asked later, so if it is behind, one of the two is wrong and a third is not.
    for (const std::int64_t first = revision;
         claims.size() == 1 || (claims.size() == 2 && revision < first);) {
      const std::optional<Testimony> other = ask_another(claims, request, &EtcdStore::stamps_in, deadline);
      if (!other) return std::nullopt;
      revision = revision_in(other->answer);
      page->source = other->endpoint;
      if (claims.at(other->endpoint) == stamps && (page->next.empty() || revision == first)) return page;
    }
    std::erase_if(claims, [&](const auto& claim) { return claim.first != page->source; });
  } while (now() < deadline);
  return std::nullopt;
}

void EtcdStore::mend(const Record& sound, const std::string& endpoint, Instant deadline) {
  const Outcome outcome = write({{{sound.key, sound.version}}, {{sound.key, sound.value}}}, deadline);
  if (outcome.status == Status::ok && place_.log)
    place_.log("the record " + sound.key + " was damaged in the etcd at " + endpoint +
               ", and has been written again");
}

Listing EtcdStore::read(const std::string& key, bool as_prefix, Instant deadline) {
  Listing listing{Status::ok};
  const std::string end = as_prefix ? end_of(place_.records + key) : "";
  std::int64_t revision = 0;
  std::string from = place_.records + key;
  do {
    std::optional<Page> page = place_.confirms ? read_agreed_page(from, end, revision, deadline)
                                               : read_page(from, end, revision, deadline);
    for (std::size_t left = place_.doubts_absence && !as_prefix ? place_.endpoints(false).size() : 0;
         left > 1 && page && page->records.empty(); --left) {
      try_another();
      revision = 0;
      page = read_page(from, end, revision, deadline);
    }
    if (!page) return {};
    for (const auto& [index, endpoint] : page->damaged)
      mend(page->records[index].value(), endpoint, deadline);
    for (std::optional<Record>& record : page->records) {
      if (record) listing.records.push_back(std::move(*record));
    }
    from = page->next;
  } while (!from.empty());
  return listing;
}

json EtcdStore::compose_commit(const Transaction& transaction, const Receipt& receipt,
                               const std::string& nonce) const {
  json inner{{"compare", json::array()}};
  const auto put = [&](const char* branch, const std::string& key, const std::string& value, bool is_echoed) {
    inner[branch].push_back(put_request(key, value));
    if (is_echoed && place_.echo_of) inner[branch].push_back(put_request(place_.echo_of(key), value));
  };
  put("success", receipt.key, nonce + "+", true);
  put("failure", receipt.key, nonce + "-", true);
  for (const auto& [key, version] : transaction.conditions) {
    std::int64_t revision = version == absent ? 0 : -1;  // no key has a version of an earlier era
    if (version > place_.version_base) revision = static_cast<std::int64_t>(version - place_.version_base);
    inner["compare"].push_back(has_revision(place_.records + key, revision));
  }
  for (const auto& [key, value] : transaction.writes) {
    if (value) {
      put("success", place_.records + key, *value, key == leader_key);
    } else {
      inner["success"].push_back({{"request_delete_range", {{"key", to_base64(place_.records + key)}}}});
    }
  }
  json compare = guards();
  compare.push_back(has_revision(receipt.key, receipt.revision));
  if (place_.echo_of)  // or a member that hides the receipt would alone take a first try
    compare.push_back(has_revision(place_.echo_of(receipt.key), receipt.revision + 1, "LESS"));
  const json read_receipt = range_request(receipt.key);
  return {{"compare", compare},
          {"success", json::array({{{"request_txn", inner}}})},
          {"failure", json::array({read_receipt})}};
}

EtcdStore::Verdict EtcdStore::verdict_in(const json& answer) const {
  const json pairs = pairs_in(answer);
  if (pairs.empty()) return {};
  return {value_of(pairs.at(0)).value(), number_field(pairs.at(0), "mod_revision")};
}

template <class Claim>
std::optional<EtcdStore::Testimony> EtcdStore::ask_another(std::map<std::string, Claim>& claims,
                                                           const json& request,
                                                           Claim (EtcdStore::*claim_in)(const json&) const,
                                                           Instant deadline) {
  EtcdStore others(network_, {.endpoints = [&](bool repeat) {
                     std::vector<std::string> unheard = place_.endpoints(repeat);
                     std::erase_if(unheard, [&](const std::string& each) { return claims.contains(each); });
                     return unheard;
                   }});
  others.usual_time_ = usual_time_.load();
  others.favourite_ = witness_.load();
  std::optional<Testimony> testimony;
  const auto accept = [&](const json& answer, const std::string& from) {
    claims.emplace(from, (this->*claim_in)(answer));
    testimony = {from, answer};
    return true;
  };
  others.persist([&] { return json{{"success", json::array({request})}}; }, accept, deadline);
  witness_ = others.favourite_.load();
  return testimony;
}

template <class Claim>
std::optional<Claim> EtcdStore::confirm(std::map<std::string, Claim> claims, const std::string& endpoint,
                                        const json& request, Claim (EtcdStore::*claim_in)(const json&) const,
                                        Instant deadline) {
  do {
    for (const auto& [witness, claim] : claims) {
      if (std::ranges::count(claims, claim, &std::pair<const std::string, Claim>::second) < 2) continue;
      if (claim != claims.at(endpoint)) {
        const std::vector<std::string> endpoints = place_.endpoints(false);
        favourite_ = static_cast<std::size_t>(std::ranges::find(endpoints, witness) - endpoints.begin());
        if (place_.log) place_.log("the etcd at " + endpoint + " has been outvoted");
      }
      return claim;
    }
  } while (ask_another(claims, request, claim_in, deadline));
  return std::nullopt;
}

Outcome EtcdStore::write(const Transaction& transaction, Instant deadline) {
  Receipt receipt = borrow_receipt();
  const std::string nonce = security::random_hex(8);
  std::optional<Verdict> verdict;
  std::string judge;
  bool is_plain =
      std::ranges::all_of(transaction.conditions, [last = last_written_.load()](const auto& each) {
        return each.version == absent || each.version == last;
      });
  const auto accept = [&](const json& answer, const std::string& endpoint) {
    Verdict found;
    if (answer.value("succeeded", false)) {
      const bool written = answer.at("responses").at(0).at("response_txn").value("succeeded", false);
      found = {nonce + (written ? "+" : "-"), number_field(answer.at("header"), "revision")};
    } else {
      is_plain = false;
      found = verdict_in(answer);  // or ask another member
    }
    receipt.revision = found.revision;  // lower, if the etcd is from a snapshot
    if (found.value.starts_with(nonce)) verdict = std::move(found);
    judge = endpoint;
    return verdict.has_value();
  };
  const bool unanswered = persist_echoed(
      {place_.records + leader_key, receipt.key}, [&] { return compose_commit(transaction, receipt, nonce); },
      accept, deadline);
  Outcome outcome{unanswered || verdict ? Status::unknown : Status::unavailable};
  if (verdict && place_.confirms && !(is_plain && verdict->value.ends_with('+')))
    verdict = confirm<Verdict>({{judge, *verdict}}, judge, range_request(receipt.key), &EtcdStore::verdict_in,
                               deadline);
  if (verdict) receipt.revision = verdict->revision;
  if (verdict && verdict->value == nonce + "-") outcome = {Status::conflict};
  if (verdict && verdict->value == nonce + "+") {
    outcome = {Status::ok, place_.version_base + static_cast<Version>(verdict->revision)};
    last_written_ = outcome.version;
  }
  const std::scoped_lock lock(mutex_);
  spare_receipts_.push_back(std::move(receipt));
  return outcome;
}

bool EtcdStore::is_first_outvoted(Instant deadline) {
  std::int64_t revision = 0;
  std::vector<json> listings;
  for (const std::string& endpoint : place_.endpoints(false)) {
    json request = range_request(place_.records, end_of(place_.records), revision, compared_keys).front();
    request["keys_only"] = true;
    const std::optional<json> answer =
        call_etcd(network_, endpoint, "/v3/kv/range", request, std::min(deadline, now() + try_limit));
    if (!answer) return false;
    if (revision == 0) revision = number_field(answer->at("header"), "revision");
    json listing = json::object();
    for (const json& pair : answer->value("kvs", json::array()))
      listing[pair.value("key", "")] = pair.value("mod_revision", "");
    if (const auto same = std::ranges::find(listings, listing); same != listings.end())
      return same != listings.begin();
    listings.push_back(std::move(listing));
  }
  return false;
}

EtcdStore::Poll EtcdStore::poll_members(const std::string& prefix, Instant deadline) {
  json range = range_request(place_.records + prefix, end_of(place_.records + prefix));
  range.front()["keys_only"] = true;
  std::vector<Request> requests;
  for (const std::string& endpoint : place_.endpoints(false)) {
    requests.push_back({endpoint, "/v3/kv/txn", json{{"success", json::array({range})}}.dump()});
    requests.push_back({endpoint, "/v3/cluster/member/list", "{}"});
  }
  Poll poll;
  for (const Reply& reply : network_.call(std::move(requests), deadline)) {
    const json answer = json::parse(reply.body, nullptr, false);
    if (!reply.ok || !answer.is_object()) continue;
    if (answer.contains("members")) {
      const auto votes = [](const json& member) { return !member.value("isLearner", false); };
      poll.members = std::max<std::size_t>(poll.members, std::ranges::count_if(answer["members"], votes));
    } else if (answer.contains("responses")) {
      std::vector<Record> records;
      for (const auto& [key, version] : stamps_in(answer))
        records.push_back({key.substr(std::min(key.size(), place_.records.size())), "", version});
      poll.listings[answer.at("header").value("member_id", "")] = std::move(records);
    }
  }
  return poll;
}

std::optional<EtcdRun> EtcdStore::read_run(Instant deadline) {
  std::optional<EtcdRun> run;
  std::string member;
  const auto accept = [&](const json& answer, const std::string& endpoint) {
    const json& header = answer.at("header");
    run = {header.value("cluster_id", ""), number_field(header, "raft_term")};
    member = endpoint;
    return true;
  };
  const json any_read{{"success", json::array({range_request(place_.records + leader_key)})}};
  persist([&] { return json(any_read); }, accept, deadline);
  if (!run) return run;
  // Some versions tell that only to the role "root".
  if (const std::optional<json> status = call_etcd(network_, member, "/v3/maintenance/status", json::object(),
                                                   std::min(deadline, now() + max_patience)))
    run->index = number_field(*status, "raftIndex");
  return run;
}

EtcdStore::Receipt EtcdStore::borrow_receipt() {
  const std::scoped_lock lock(mutex_);
  if (spare_receipts_.empty()) return {place_.receipts + std::to_string(receipts_made_++)};
  Receipt receipt = std::move(spare_receipts_.back());
  spare_receipts_.pop_back();
  return receipt;
}

std::string EtcdStore::last_failure() const {
  const std::scoped_lock lock(mutex_);
  return last_failure_;
}

}  // namespace troth::catalog
