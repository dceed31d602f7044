// The H-LU's graph with its readers, one run's settings, and where each task runs.
#pragma once

#include <map>
#include <numeric>
#include <sstream>
#include <string>
#include <vector>

#include "hlu/binary_graph.hpp"

using std::vector;

// NAME=VALUE, with commas or spaces between. A later one replaces an earlier one.
struct Settings {
  explicit Settings(std::string text) {
    std::ranges::replace(text, ',', ' ');
    std::istringstream in(text);
    for (std::string word; in >> word;) values[word.substr(0, word.find('='))] = word.substr(word.find('=') + 1);
  }
  double operator()(const char* name, double usual) const {
    return values.contains(name) ? std::stod(values.at(name)) : usual;
  }
  std::string text(const char* name, const char* usual) const {
    return values.contains(name) ? values.at(name) : usual;
  }
  std::map<std::string, std::string> values;
};

struct Graph : hlu::BinaryGraph {
  explicit Graph(const std::string& path) : BinaryGraph(path), first_reader(values.size() + 1) {
    for (const uint32_t value : inputs) ++first_reader[value + 1];
    std::partial_sum(first_reader.begin(), first_reader.end(), first_reader.begin());
    vector<uint32_t> next = first_reader;
    readers.resize(inputs.size());
    vector<int> pivots(header.tree.unknowns / 64);
    for (int task = 0; task < size(); ++task) {
      for (const uint32_t value : inputs_of(task)) readers[next[value]++] = task;
      const hmatrix::Site& site = tasks[task].site;
      if (site.job == hmatrix::Job::sum && site.block.diagonal() && header.tree.is_leaf(site.block.rows))
        pivots[site.block.rows.index] = task;
    }
    last_pivot = pivots.back();
    after.assign(size(), 0), need.assign(size(), header.tree.unknowns + 16384);
    for (size_t index = 0; index < pivots.size(); ++index) need[pivots[index]] = 64 * index, after[pivots[index]] = 64 * index + 64;
    for (int task = 0; task < size(); ++task)
      for (const uint32_t value : inputs_of(task)) after[task] = std::max(after[task], after[values[value].task]);
    for (int task = size(); task--;)
      for (const uint32_t value : inputs_of(task)) need[values[value].task] = std::min(need[values[value].task], need[task]);
  }
  int size() const { return tasks.size(); }
  std::span<const uint32_t> readers_of(uint32_t value) const {
    return std::span(readers).subspan(first_reader[value], first_reader[value + 1] - first_reader[value]);
  }

  vector<uint32_t> first_reader, readers;
  vector<int> after;  // the rows that must be factored before a task's result exists
  vector<int> need;   // the first row whose pivot depends on it
  int last_pivot = 0;
};

inline uint32_t team_size = 1;
inline uint32_t troth::machines() { return team_size; }
inline uint32_t troth::cores() { return 8; }

// Places are ranks: 0 is the quietest machine. They come from troth-hlu's own hints.
struct Plan {
  Plan(const Graph& graph, const Settings& set, int machines)
      : soon(std::min<int>(set("soon", 12), machines)), place(graph.size()), twin(graph.size()), priority(graph.size()) {
    team_size = 32;
    hmatrix::Hints hints{.narrow_strip = uint32_t(set("narrow", 0)), .wide_strip = uint32_t(set("wide", 0)),
                         .near_band = uint32_t(set("near", 0)), .local_sums = uint32_t(set("sums", 512)),
                         .local_sweeps = uint32_t(set("sweeps", 0))};
    hints.fit_to_team();
    hints.has_middling = set("middling", 1);
    if (!set("distant", 1)) hints.first_machines = 1;
    const int first_later = soon % machines, later = std::min<int>(set("later", 16), machines - first_later);
    const int hedge = set("hedge", -1e9);
    const auto seat = [](uint32_t index, uint32_t seats) { return (index + hmatrix::scramble(index / seats + 1) % seats) % seats; };
    for (int task = 0; task < graph.size(); ++task) {
      const troth::hints chosen = hints.of(graph.header.tree, graph.tasks[task].site);
      const bool is_soon = chosen.place.by == troth::place::rule::due_soon;
      place[task] = twin[task] = is_soon ? seat(chosen.place.first, soon) : first_later + seat(chosen.place.first, later);
      if (is_soon && graph.need[task] - graph.after[task] < hedge) twin[task] = (place[task] + soon / 2) % soon;
      priority[task] = *chosen.priority;
    }
    // The longest path to the end, in µs, with `trip_us` for each crossing.
    if (const double trip = set("trip_us", 0)) {
      vector<float> tail(graph.size());
      for (int task = graph.size(); task--;) {
        priority[task] = -(tail[task] += graph.tasks[task].steps * 1.3e-3);
        for (const uint32_t value : graph.inputs_of(task)) {
          const int maker = graph.values[value].task;
          tail[maker] = std::max<float>(tail[maker], tail[task] + (place[maker] != place[task] ? trip : 0));
        }
      }
    }
  }

  int soon;
  vector<uint8_t> place, twin;  // equal, unless the task runs twice
  vector<int> priority;
};
