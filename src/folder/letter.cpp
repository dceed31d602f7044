#include "folder/letter.hpp"

#include "folder/blob_store.hpp"
#include "launch/annex.hpp"
#include "launch/mail.hpp"

namespace troth::keeper {

std::string letter_line(const std::string& job, const std::string& life, bool is_emitted,
                        const std::string& name) {
  return launch::annex_line(is_emitted ? emitted_annex : "sent", job, life, {{"name", name}});
}

std::string lost_letter_error(bool is_emitted, const std::string& name) {
  return fmt::format("every copy of {} is gone", launch::describe_letter(is_emitted, name));
}

std::string gone_back_error(const std::string& job) {
  return "the catalog has gone back, so files that job " + job +
         " has emitted may be of a past that is lost; discard them, and read the job again";
}

Sink skipping(std::uint64_t count, Sink sink) {
  return [count, sink = std::move(sink)](std::string_view bytes) mutable {
    const std::size_t skipped = std::min<std::uint64_t>(count, bytes.size());
    count -= skipped;
    sink(bytes.substr(skipped));
  };
}

void put_in_place(Draft& draft, const fs::path& target) {
  OpenFile(draft.path(), O_RDONLY).sync();
  draft.publish(target);
  sync_name(target);
}

bool read_letter(const Caller& caller, const Letter& letter, const std::function<Sink()>& begin) {
  return std::ranges::any_of(letter.addresses, [&](const std::string& address) {
    const Sink sink = skipping(letter.blob.bytes - letter.bytes, begin());
    try {
      std::unique_ptr<Connection> holder = caller.connect(address, usual_timeout);
      const bool found = download(*holder, letter.blob, sink);
      caller.keep(address, std::move(holder));
      return found;
    } catch (const NetworkError&) {
      return false;
    } catch (const Refusal&) {
      return false;
    }
  });
}

}  // namespace troth::keeper
