// The containers that ready tasks pass through, against plain models of them.
#include <gtest/gtest.h>

#include <deque>
#include <random>
#include <set>
#include <thread>

#include "runtime/domain/thread_context.hpp"
#include "silence.hpp"

namespace troth::runtime {
namespace {

class Queues : public testing::Test {
 protected:
  static constexpr std::size_t budget_bytes = 64 << 20;

  Task& new_task(std::int64_t priority) {
    Task& task = tasks_.emplace_back();
    task.spec.priority = priority;
    return task;
  }

  const Attempt attempt_{Topology({Topology::Shape{}})};
  const memory::Mapping mapping_{Domain::mapping_bytes(budget_bytes, {}), false};
  const SteadyClock clock_;
  Silence signals_;
  ThreadContext context_{Domain::create(mapping_.bytes(), attempt_, 0, budget_bytes, clock_, signals_)};
  std::deque<Task> tasks_;
  std::mt19937 random_{1};
  RunQueue queue_;
};

TEST_F(Queues, OwnersTakeTheNewestAndThievesTheOldest) {
  std::deque<Task*> model;
  for (int step = 0; step < 200'000; ++step) {
    // The list grows and shrinks by turns, so its ring wraps at every size.
    const bool growing = step / 1000 % 2 == 0;
    const auto choice = random_() % 100;
    if (choice < (growing ? 85U : 30U)) {
      queue_.push(context_, *model.emplace_back(&new_task(0)));
    } else if (choice < 97) {
      ASSERT_EQ(queue_.pop(), model.empty() ? nullptr : model.back());
      if (!model.empty()) model.pop_back();
    } else if (choice < 98) {
      std::array<Task*, RunQueue::largest_theft> room{};
      const std::span<Task*> stolen = queue_.steal(room);
      ASSERT_EQ(stolen.empty(), model.empty());
      for (const Task* const task : stolen) {
        ASSERT_EQ(task, model.front());
        model.pop_front();
      }
    } else {
      std::size_t kept = random_() % 4;
      queue_.shed(kept, [&](Task& task) {
        EXPECT_EQ(&task, model.at(kept));
        if (random_() % 6 == 0) return RunQueue::Verdict::stop;
        const bool taken = random_() % 2 == 0;
        if (taken) model.erase(model.begin() + static_cast<std::ptrdiff_t>(kept));
        kept += taken ? 0 : 1;
        return taken ? RunQueue::Verdict::leaves : RunQueue::Verdict::stays;
      });
    }
    ASSERT_EQ(queue_.size(), model.size());
    ASSERT_EQ(queue_.top(), model.empty() ? no_priority : 0);
  }
}

TEST_F(Queues, TheMostUrgentComesFirstAndTheNewestAmongEquals) {
  std::map<std::pair<std::int64_t, int>, Task*> model;
  for (int step = 0; step < 100'000; ++step) {
    if (model.empty() || random_() % 100 < (step < 50'000 ? 60U : 40U)) {
      Task& task = new_task(static_cast<std::int64_t>(random_() % 41) - 20);
      queue_.push(context_, task);
      model[{task.spec.priority, -step}] = &task;
    } else {
      ASSERT_EQ(queue_.top(), model.begin()->first.first);
      ASSERT_EQ(queue_.pop(), model.begin()->second);
      model.erase(model.begin());
    }
  }
}

TEST_F(Queues, EachKeptSpawnIsTakenOnceByItsWorkerOrTheAgent) {
  constexpr std::size_t count = 200'000;
  KeptSpawns kept;
  const auto take_all = [&](std::vector<Task*>& into) {
    KeptSpawns::Room room;
    std::ranges::copy(kept.take(kept.added(), room), std::back_inserter(into));
  };
  std::vector<Task*> by_worker;
  std::vector<Task*> by_agent;
  {
    const std::jthread agent([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) take_all(by_agent);
    });
    for (std::size_t i = 0; i < count; ++i) {
      if (kept.size() == KeptSpawns::capacity) take_all(by_worker);
      kept.add(new_task(0));
    }
    take_all(by_worker);
  }
  std::set<Task*> distinct(by_worker.begin(), by_worker.end());
  distinct.insert(by_agent.begin(), by_agent.end());
  EXPECT_EQ(by_worker.size() + by_agent.size(), count);
  EXPECT_EQ(distinct.size(), count);
}

TEST_F(Queues, ACellThatWentBackToTheSystemNeverReissuesAnAddress) {
  std::set<std::pair<std::uint32_t, std::uint32_t>> issued;
  Domain& domain = context_.domain();
  std::vector<Cell*> kept;
  for (int round = 0; round < 3; ++round) {
    {
      ThreadContext context(domain);
      std::vector<Cell*> cells(20'000);
      for (Cell*& cell : cells) {
        cell = &context.new_cell(0, 1);
        ASSERT_TRUE(issued.emplace(cell->address.slot, cell->address.generation).second);
      }
      for (std::size_t i = 0; i < cells.size(); ++i)
        i % 999 == 0 ? kept.push_back(cells[i]) : context.release(*cells[i]);
    }
    domain.cells.return_free_pages();
    EXPECT_LE(domain.cells.resident_bytes(), (kept.size() + 1) * memory::page_bytes);
    std::size_t live = 0;
    domain.cells.each([&](const Cell& cell) { live += cell.references.load(); });
    EXPECT_EQ(live, kept.size());
  }
}

}  // namespace
}  // namespace troth::runtime
