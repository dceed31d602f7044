#include "dashboard/site.hpp"

#include <fmt/ranges.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <boost/beast/http.hpp>
#include <map>
#include <sstream>

#include "dashboard/metrics.hpp"
#include "security/credentials.hpp"

namespace troth::dashboard {

namespace http = boost::beast::http;

namespace {

using Request = http::request<http::empty_body>;

// Browsers send every cookie of every other service on localhost.
constexpr std::uint32_t max_request_bytes = 64 << 10;
constexpr const char* plain_text = "text/plain; charset=utf-8";
constexpr const char* script_type = "text/javascript; charset=utf-8";
// Were a user's text ever taken for markup, the browser would still run and fetch nothing for it.
constexpr const char* content_policy =
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

struct Answer {
  http::status status;
  std::string body;
  const char* type = plain_text;
};

std::optional<Answer> page_file(const std::string& path) {
  static const std::map<std::string_view, std::string_view> files{
#include "page.inc"
  };
  static const std::map<std::string_view, const char*> types{{".css", "text/css; charset=utf-8"},
                                                             {".html", "text/html; charset=utf-8"},
                                                             {".js", script_type},
                                                             {".svg", "image/svg+xml"}};
  const auto file = files.find(path == "/" ? "/index.html" : path);
  if (file == files.end()) return std::nullopt;
  return Answer{http::status::ok, std::string(file->second),
                types.at(file->first.substr(file->first.rfind('.')))};
}

std::string sign(const std::string& key, const std::string& text) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> code{};
  if (HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
           static_cast<const unsigned char*>(static_cast<const void*>(text.data())), text.size(), code.data(),
           nullptr) == nullptr)
    throw std::runtime_error("cannot sign an answer");
  return fmt::format("{:02x}", fmt::join(code, ""));
}

// The server draws each page's id, so nobody can ask for another page's key.
Answer key_script(const Site& site) {
  const std::string id = security::random_hex(16);
  const nlohmann::json page =
      site.secret.empty() ? nlohmann::json() : nlohmann::json{{"id", id}, {"key", sign(site.secret, id)}};
  return {http::status::ok, "export const page = " + page.dump() + ";\n", script_type};
}

// As page/ask.js does. None unless the request is a page's, whose challenge is ID.NONCE.
std::optional<std::string> sign_for_page(const Site& site, const Request& request, const char* purpose,
                                         const std::string& text) {
  const std::string challenge(request["Troth-Challenge"]);
  // With a space in it, a caller could have text of its own signed as an answer.
  if (site.secret.empty() || challenge.empty() || challenge.find(' ') != std::string::npos)
    return std::nullopt;
  return sign(sign(site.secret, challenge.substr(0, challenge.find('.'))),
              fmt::format("{} {} {}", purpose, challenge, text));
}

bool shows_token(const Site& site, const Request& request, const std::string& token) {
  const std::optional<std::string> proof = sign_for_page(site, request, "token", token);
  const std::string wanted = proof ? "Page " + *proof : "Bearer " + token;
  const auto shown = request[http::field::authorization];
  return shown.size() == wanted.size() && CRYPTO_memcmp(shown.data(), wanted.data(), wanted.size()) == 0;
}

Answer route(const Site& site, const Request& request) {
  if (request.method() != http::verb::get) return {http::status::method_not_allowed, "only GET is served\n"};
  const std::string path(request.target().substr(0, request.target().find('?')));
  if (std::optional<Answer> file = page_file(path)) return std::move(*file);
  if (path == "/key.js") return key_script(site);
  if (path != "/overview" && path != "/metrics") return {http::status::not_found, "there is no such page\n"};
  if (site.token && !shows_token(site, request, *site.token))
    return {http::status::unauthorized, "send the dashboard's token as 'Authorization: Bearer TOKEN'\n"};
  try {
    if (const std::string objection = site.objection ? site.objection() : ""; !objection.empty())
      return {http::status::forbidden, objection + "\n"};
    if (path == "/overview") return {http::status::ok, site.overview(), "application/json"};
    return {http::status::ok, metrics_of(nlohmann::json::parse(site.overview())),
            "text/plain; version=0.0.4; charset=utf-8"};
  } catch (const std::exception& error) {
    return {http::status::service_unavailable, std::string(error.what()) + "\n"};
  }
}

std::string to_http(Answer answer, const std::optional<std::string>& signature = {}) {
  http::response<http::string_body> response(answer.status, 11, std::move(answer.body));
  response.set(http::field::content_type, answer.type);
  response.set(http::field::cache_control, "no-store");
  response.set("Content-Security-Policy", content_policy);
  response.set("X-Content-Type-Options", "nosniff");
  if (answer.status == http::status::unauthorized) response.set(http::field::www_authenticate, "Bearer");
  if (answer.status == http::status::method_not_allowed) response.set(http::field::allow, "GET");
  if (signature) response.set("Troth-Signature", *signature);
  response.keep_alive(false);
  response.prepare_payload();
  std::ostringstream text;
  text << response;
  return std::move(text).str();
}

}  // namespace

std::string answer_request(const Site& site, const std::function<std::string()>& receive) {
  http::request_parser<http::empty_body> parser;
  parser.header_limit(max_request_bytes);
  for (std::string unread; !parser.is_header_done();) {
    unread += receive();
    boost::system::error_code error;
    unread.erase(0, parser.put(boost::asio::buffer(unread), error));
    if (error && error != http::error::need_more)
      return to_http({http::status::bad_request, error.message() + "\n"});
  }
  Answer answer = route(site, parser.get());
  const std::optional<std::string> signature = sign_for_page(
      site, parser.get(), "answer", fmt::format("{} {}", static_cast<unsigned>(answer.status), answer.body));
  return to_http(std::move(answer), signature);
}

}  // namespace troth::dashboard
