#include "dashboard/site.hpp"

#include <openssl/crypto.h>

#include <algorithm>
#include <boost/beast/http.hpp>
#include <map>
#include <optional>
#include <sstream>

#include "dashboard/metrics.hpp"

namespace troth::dashboard {

namespace http = boost::beast::http;

namespace {

using Request = http::request<http::empty_body>;

// Browsers send every cookie of every other service on localhost.
constexpr std::uint32_t max_request_bytes = 64 << 10;
constexpr std::size_t max_search_bytes = 1 << 10;
constexpr const char* plain_text = "text/plain; charset=utf-8";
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
                                                             {".js", "text/javascript; charset=utf-8"},
                                                             {".svg", "image/svg+xml"}};
  const auto file = files.find(path == "/" ? "/index.html" : path);
  if (file == files.end()) return std::nullopt;
  return Answer{http::status::ok, std::string(file->second),
                types.at(file->first.substr(file->first.rfind('.')))};
}

bool shows_token(const Request& request, const std::string& token) {
  const std::string wanted = "Bearer " + token;
  const auto shown = request[http::field::authorization];
  return shown.size() == wanted.size() && CRYPTO_memcmp(shown.data(), wanted.data(), wanted.size()) == 0;
}

// The header Troth-Page is {"find": TEXT, "number": PAGE}. None if it is anything else.
std::optional<nlohmann::json> wanted_page(const Request& request) {
  const std::string header(request["Troth-Page"]);
  auto page = nlohmann::json::parse(header.empty() ? R"({"find":"","number":0})" : header, nullptr, false);
  if (header.size() > max_search_bytes || !page.is_object() || !page["find"].is_string() ||
      !page["number"].is_number_unsigned())
    return std::nullopt;
  return nlohmann::json{{"find", page["find"]}, {"number", page["number"]}};
}

Answer route(const Site& site, const Request& request) {
  if (request.method() != http::verb::get) return {http::status::method_not_allowed, "only GET is served\n"};
  const std::string path(request.target().substr(0, request.target().find('?')));
  if (std::optional<Answer> file = page_file(path)) return std::move(*file);
  if (path != "/overview" && path != "/metrics") return {http::status::not_found, "there is no such page\n"};
  if (!site.tokens.empty() &&
      std::ranges::none_of(site.tokens, std::bind_front(shows_token, std::cref(request))))
    return {http::status::unauthorized, "send the dashboard's token as 'Authorization: Bearer TOKEN'\n"};
  const std::optional<nlohmann::json> page = wanted_page(request);
  if (!page) return {http::status::bad_request, "the search is too long, or Troth-Page is malformed\n"};
  try {
    if (path == "/overview") return {http::status::ok, site.overview({{"page", *page}}), "application/json"};
    return {http::status::ok, metrics_of(nlohmann::json::parse(site.overview(nlohmann::json::object()))),
            "text/plain; version=0.0.4; charset=utf-8"};
  } catch (const std::exception& error) {
    return {http::status::service_unavailable, std::string(error.what()) + "\n"};
  }
}

std::string to_http(Answer answer) {
  http::response<http::string_body> response(answer.status, 11, std::move(answer.body));
  response.set(http::field::content_type, answer.type);
  response.set(http::field::cache_control, "no-store");
  response.set("Content-Security-Policy", content_policy);
  response.set("X-Content-Type-Options", "nosniff");
  if (answer.status == http::status::unauthorized) response.set(http::field::www_authenticate, "Bearer");
  if (answer.status == http::status::method_not_allowed) response.set(http::field::allow, "GET");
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
  return to_http(route(site, parser.get()));
}

}  // namespace troth::dashboard
