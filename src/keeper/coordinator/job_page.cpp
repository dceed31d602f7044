#include "keeper/coordinator/job_page.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <boost/locale/encoding_utf.hpp>
#include <clocale>
#include <cwctype>

namespace troth::keeper {

namespace {

constexpr std::size_t jobs_a_page = 20;
constexpr std::size_t listed_failures = 50;

std::wstring without_case(const std::string& text) {
  static const locale_t unicode =
      ::newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);  // null before glibc 2.35 on some systems
  std::wstring letters = boost::locale::conv::utf_to_utf<wchar_t>(text);
  for (wchar_t& letter : letters) {
    const wint_t code = std::char_traits<wchar_t>::to_int_type(letter);
    letter = static_cast<wchar_t>(unicode != nullptr ? ::towupper_l(code, unicode) : std::towupper(code));
  }
  return letters;
}

std::string listed_state(const Job& job) {
  const bool may_wait = job.state() == "running" && job.attempt() == nullptr;
  return may_wait && job.summary().value("queued_again", false) ? "queued" : job.state();
}

bool mentions(const Job& job, const std::wstring& text) {
  const JobRecord& record = job.record();
  return text.empty() || without_case(fmt::format("{}\n{}\n{}\n{}", record.submission.id, listed_state(job),
                                                  fmt::join(record.submission.command, " "), record.error))
                                 .find(text) != std::wstring::npos;
}

bool has_restarted(const Job& job) {
  const JobRecord& record = job.record();
  return job.ended() && (record.attempts > record.narrowings + 1 || record.groups.restarts > 0);
}

std::pair<int, double> place_in_table(const Job* job) {
  if (job->ended()) return {2, -job->ended_at()};
  return {listed_state(*job) == "running" ? 0 : 1, static_cast<double>(job->record().sequence)};
}

std::vector<const Job*> in_table_order(const Jobs& jobs, const std::function<bool(const Job&)>& wanted) {
  std::vector<const Job*> chosen;
  for (const auto& [id, job] : jobs) {
    if (job->accepted() && wanted(*job)) chosen.push_back(job.get());
  }
  std::ranges::stable_sort(chosen, {}, place_in_table);
  return chosen;
}

}  // namespace

Json page_of(const Jobs& jobs, const Json& wish, const std::function<Json(const Job&)>& summary_of) {
  const std::wstring text = without_case(wish.at("find"));
  const auto matches = in_table_order(jobs, [&](const Job& job) { return mentions(job, text); });
  const std::size_t pages = std::max<std::size_t>(1, (matches.size() + jobs_a_page - 1) / jobs_a_page);
  const std::size_t number = std::min(wish.at("number").get<std::size_t>(), pages - 1);
  Json shown = Json::array();
  for (std::size_t at = number * jobs_a_page; at < matches.size() && shown.size() < jobs_a_page; ++at)
    shown.push_back(summary_of(*matches[at]));
  Json restarted = Json::array();
  for (const Job* job : in_table_order(jobs, has_restarted)) {
    if (restarted.size() == listed_failures) break;
    restarted.push_back({{"id", job->record().submission.id}, {"history", summary_of(*job).at("history")}});
  }
  return {{"jobs", shown},
          {"restarted", restarted},
          {"matches", matches.size()},
          {"number", number},
          {"pages", pages}};
}

Json latest_failures(const Jobs& jobs) {
  Json failures = Json::array();
  for (const Job* job : in_table_order(jobs, [](const Job& each) { return each.state() == "failed"; })) {
    if (failures.size() == listed_failures) break;
    failures.push_back(
        {{"id", job->record().submission.id}, {"at", job->ended_at()}, {"error", job->record().error}});
  }
  return failures;
}

}  // namespace troth::keeper
