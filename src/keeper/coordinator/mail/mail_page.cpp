#include "keeper/coordinator/mail/mail_page.hpp"

#include <fmt/format.h>

namespace troth::keeper {

MailPage MailPage::parse(const std::string& text) {
  const Json fields = Json::parse(text);
  MailPage page{fields};
  for (const Json& row : fields.at("letters")) {
    page.entries.push_back({row.at(0) == 1, row.at(1), row.at(2)});
    page.file.blobs.push_back({row.at(3), row.at(4)});
  }
  return page;
}

// Rows, since a catalog in a file is written whole at each commit.
std::string MailPage::text() const {
  Json rows = Json::array();
  for (const auto& [is_emitted, position, name] : entries) {
    const Blob& blob = file.blobs[rows.size()];
    rows.push_back({is_emitted ? 1 : 0, position, name, blob.hash, blob.bytes});
  }
  return to_text({{"copies", file.copies}, {"lacking", file.lacking}, {"letters", rows}});
}

std::string mail_key(const std::string& life, std::size_t number) {
  return fmt::format("{}{}/{:06}", mail_prefix, life, number);
}

std::string life_in_mail_key(const std::string& key) {
  return key.substr(mail_prefix.size(), key.rfind('/') - mail_prefix.size());
}

}  // namespace troth::keeper
