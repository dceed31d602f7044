#include "keeper/coordinator/job_page.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <boost/algorithm/string/predicate.hpp>

namespace troth::keeper {

namespace {

constexpr std::size_t jobs_a_page = 20;
constexpr std::size_t listed_failures = 50;

bool mentions(const Job& job, const std::string& text) {
  const JobRecord& record = job.record();
  return text.empty() ||
         boost::icontains(fmt::format("{}\n{}\n{}\n{}", record.submission.id, job.state(),
                                      fmt::join(record.submission.command, " "), record.error),
                          text);
}

std::pair<int, double> place_in_table(const Job* job) {
  if (job->ended()) return {2, -job->ended_at()};
  return {job->state() == "running" ? 0 : 1, static_cast<double>(job->record().sequence)};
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
  const std::string text = wish.at("find");
  const auto matches = in_table_order(jobs, [&](const Job& job) { return mentions(job, text); });
  const std::size_t pages = std::max<std::size_t>(1, (matches.size() + jobs_a_page - 1) / jobs_a_page);
  const std::size_t number = std::min(wish.at("number").get<std::size_t>(), pages - 1);
  Json shown = Json::array();
  for (std::size_t at = number * jobs_a_page; at < matches.size() && shown.size() < jobs_a_page; ++at)
    shown.push_back(summary_of(*matches[at]));
  return {{"jobs", shown}, {"matches", matches.size()}, {"number", number}, {"pages", pages}};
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
