#include "catalog/notebook.hpp"

namespace troth::catalog {
namespace {

// A large cluster's contacts keep arriving for a while, and need not cost a sync each.
constexpr Duration contacts_interval = 500ms;
constexpr std::size_t page_growth = 2 << 10;

}  // namespace

Notebook::Notebook(CheckedFile file)
    : file_(std::move(file)), page_(file_.load().value_or(Page{}).get<Page>()) {}

Notebook::Page Notebook::page() const {
  const std::scoped_lock lock(mutex_);
  return page_;
}

void Notebook::update(Page page) {
  const std::scoped_lock updating(update_mutex_);
  const bool urgent = page.port != page_.port || page.layout.newer_than(page_.layout) ||
                      page.layout.forgotten != page_.layout.forgotten;
  if (!urgent && now() - written_ < contacts_interval) return;
  page.contacts.insert(page_.contacts.begin(), page_.contacts.end());
  if (!urgent && !unsaved_ && page.contacts == page_.contacts) return;
  const auto finish = [&](bool saved) {
    written_ = now();
    unsaved_ = !saved;
    const std::scoped_lock lock(mutex_);
    page_ = std::move(page);
  };
  try {
    file_.save(page, page_growth);
  } catch (...) {
    finish(false);
    throw;
  }
  finish(true);
}

}  // namespace troth::catalog
