#include "catalog/etcd_login.hpp"

#include <fmt/format.h>

#include "base/whole_file.hpp"
#include "catalog/layout.hpp"

namespace troth::catalog {
namespace {

constexpr Duration renewal_pause = 1s;
constexpr std::uintmax_t max_password_bytes = 4096;

bool says(const std::string& failure, std::string_view words) {
  return failure.find(words) != std::string::npos;
}

// Such a request has had no effect.
bool lacks_token(const std::string& failure) {
  return says(failure, "invalid auth token") || says(failure, "user name is empty") ||
         says(failure, "revision of auth store is old") || lacks_role(failure);
}

bool fits_a_header(const std::string& token) {
  return std::ranges::all_of(token, [](char each) { return each > ' ' && each <= '~'; });
}

}  // namespace

EtcdLogin::EtcdLogin(std::string user, std::filesystem::path password_file)
    : user_(std::move(user)), password_file_(std::move(password_file)) {
  if (user_.empty() || password_file_.empty())
    throw std::runtime_error("give both --etcd-user and --etcd-password-file, or neither");
  (void)credentials();
}

std::string EtcdLogin::credentials() const {
  if (std::filesystem::file_size(password_file_) > max_password_bytes)
    throw std::runtime_error(fmt::format("{} is too long for a password", password_file_.string()));
  std::string password = read_whole_file(password_file_);
  for (const char end : {'\n', '\r'}) {
    if (password.ends_with(end)) password.pop_back();
  }
  try {
    return json{{"name", user_}, {"password", password}}.dump();
  } catch (const json::exception&) {  // whose message would quote a byte of it
    throw std::runtime_error(
        fmt::format("--etcd-user or the password in {} is not UTF-8", password_file_.string()));
  }
}

EtcdLogin::Session& EtcdLogin::session_at(const std::string& endpoint) {
  const std::scoped_lock lock(mutex_);
  return sessions_[endpoint];
}

void EtcdLogin::renew(Session& session, const std::string& endpoint, const Exchange& ask) const {
  if (!session.is_stale || now() < session.asked_at + renewal_pause) return;
  Reply reply{.maybe_delivered = false};
  try {
    reply = ask({endpoint, "/v3/auth/authenticate", credentials(), true});
  } catch (const std::runtime_error& unreadable) {
    reply.body = unreadable.what();
  }
  if (reply.maybe_delivered) session.asked_at = now();
  session.token.clear();
  session.failure = reply.ok || says(reply.body, "authentication is not enabled") ? "" : reply.body;
  if (reply.ok) {
    const json answer = json::parse(reply.body, nullptr, false);
    if (answer.contains("token") && answer["token"].is_string()) session.token = answer["token"];
    if (session.token.empty() || !fits_a_header(session.token)) session.failure = "etcd has given no token";
  }
  session.is_stale = !session.failure.empty();
}

Reply EtcdLogin::call(Request request, const Exchange& send, const Exchange& ask, Instant deadline) {
  Session& session = session_at(request.endpoint);
  Reply reply{.maybe_delivered = false, .body = "no answer"};
  for (const bool is_repeat : {false, true}) {
    std::unique_lock lock(session.mutex, deadline);
    if (!lock) break;
    renew(session, request.endpoint, ask);
    if (!session.failure.empty()) return {.maybe_delivered = false, .body = session.failure};
    if (is_repeat && session.token == request.token) break;
    request.token = session.token;
    lock.unlock();
    reply = send(request);
    if (reply.ok || !reply.maybe_delivered) break;
    lock.lock();
    if (session.token == request.token) session.is_stale = true;
    if (!lacks_token(reply.body)) break;
  }
  return reply;
}

bool lacks_role(const std::string& failure) { return says(failure, "etcdserver: permission denied"); }

std::string advice_on_roles(const std::string& failure) {
  if (says(failure, "user name is empty") || lacks_role(failure))
    return "give --etcd-user and --etcd-password-file, for a user who may read and write the prefix /troth/";
  if (says(failure, "invalid user ID or password"))
    return "it does not accept --etcd-user with the password in --etcd-password-file";
  if (says(failure, "CommonName of client"))
    return "with its roles on, its gateway takes only an --etcd-cert that has no common name";
  return "";
}

}  // namespace troth::catalog
