#include "keeper/out_folder.hpp"

#include <fmt/ranges.h>

#include "folder/emitted_file.hpp"
#include "folder/letter.hpp"
#include "launch/mail.hpp"

namespace troth::keeper {

namespace {

constexpr std::size_t segments_filled_at_once = 64;
constexpr std::uint64_t read_back_bytes = 8 << 20;  // at each opening of a file
constexpr std::size_t most_clashes_named = 10;      // the catalog keeps the message

void read_sound_copy(BlobStore& blobs, const Blob& blob, const Sink& sink) {
  const std::optional<fs::path> file = blobs.find(blob);
  if (!file || !blobs.read_checking({*file, O_RDONLY}, *file, blob, sink))
    throw Refusal("its copy of the result is damaged or gone");
}

void ask_a_holder(Machine& machine, const Names& addresses, const std::function<void(Connection&)>& ask) {
  for (const std::string& address : addresses) {
    try {
      Connection holder(machine.tls, address);
      return ask(holder);
    } catch (const std::runtime_error&) {
      if (&address == &addresses.back()) throw;
    }
  }
}

void fill_from_holders(Machine& machine, const Json& request, const std::vector<Filling>& fillings) {
  const auto for_each = [&](std::size_t threads,
                            const std::function<void(Connection&, const Filling&)>& ask) {
    for_each_filling(fillings, threads, [&](const Filling& filling) {
      ask_a_holder(machine, request.at("holders").at(filling.segment.hash),
                   [&](Connection& holder) { ask(holder, filling); });
    });
  };
  // Some machines may not see the folder, or their writes to one page of a file may undo each other.
  if (request.at("alone")) {
    return for_each(1, [](Connection& holder, const Filling& filling) {
      if (!download(holder, filling.segment, filling.sink())) throw Refusal("a segment has no sound copy");
    });
  }
  for (const bool checks : {false, true}) {
    for_each(segments_filled_at_once, [&](Connection& holder, const Filling& filling) {
      holder.call("fill_out",
                  {{"segment", filling.segment},
                   {"files", Names(filling.files.begin(), filling.files.end())},
                   {"checks", checks}},
                  table_of(std::span(filling.landings)));
    });
  }
}

void read_back(const fs::path& file, std::span<const launch::Extent> extents) {
  evict(file);
  for (std::size_t count = 0; !extents.empty(); extents = extents.subspan(std::exchange(count, 0))) {
    for (std::uint64_t bytes = 0; count < extents.size() && bytes < read_back_bytes;)
      bytes += extents[count++].bytes;
    if (!read_extents(file, extents.first(count)))
      throw Refusal("a file reads otherwise than it was written");
  }
}

void read_emitted(const Caller& caller, const Letter& file, const std::function<Sink()>& begin) {
  if (!read_letter(caller, file, begin))
    throw std::runtime_error("no machine gave " + launch::describe_letter(true, file.name));
}

std::string list_clashes(Names spared) {
  if (const std::size_t count = spared.size(); count > most_clashes_named) {
    spared.resize(most_clashes_named);
    spared.push_back(fmt::format("{} more files have spare names", count - most_clashes_named));
  }
  return fmt::to_string(fmt::join(spared, "\ntroth: "));
}

}  // namespace

Json write_out(Machine& machine, const Json& request) {
  const fs::path folder = request.at("folder").get<std::string>();
  const fs::path drafts = folder / plain_name(".troth-" + request.at("life").get<std::string>());
  const std::shared_ptr<void> ending(nullptr, [&](void*) { ::rmdir(drafts.c_str()); });
  try {
    discard(drafts);  // an earlier try then has nothing to give a name to, if it is still going on
    fs::create_directory(drafts);
    ResultReader reader(folder, drafts);
    read_sound_copy(machine.blobs, request.at("result"), std::bind_front(&ResultReader::append, &reader));
    Unpacked result =
        reader.publish(std::bind_front(fill_from_holders, std::ref(machine), std::cref(request)));
    for (const Letter& file : request.at("emitted").get<std::vector<Letter>>())
      write_emitted(folder, file.name, std::bind_front(read_emitted, machine.caller, file), result, drafts);
    miss_unlisted_files(result, request["emitted"].size());
    return {{"written", true}, {"error", list_clashes(result.spared)}};
  } catch (const std::exception& error) {
    const std::string text = fmt::format("{} could not write the result's files to {}: {}", machine.self.name,
                                         folder.string(), error.what());
    log_line(text);
    return {{"written", false}, {"error", text + "; `troth result` fetches them"}};
  }
}

void fill_out(Machine& machine, Connection& asker, const Json& request) {
  const Names names = request.at("files");
  const std::vector<fs::path> files(names.begin(), names.end());
  const Filling filling{request.at("segment"), files, rows_of<Landing>(asker.receive_attachment(request))};
  asker.send(asker.keep_alive([&] {
    std::map<std::uint64_t, std::vector<launch::Extent>> by_file;
    for (const auto& [extent, file, position] : filling.landings)
      by_file[file].emplace_back(extent).offset = position;
    const bool checks = request.at("checks");
    if (!checks) read_sound_copy(machine.blobs, filling.segment, filling.sink());
    for (const auto& [file, extents] : by_file)
      checks ? read_back(files.at(file), extents) : OpenFile(files.at(file), O_WRONLY).sync();
    return Json::object();
  }));
}

}  // namespace troth::keeper
