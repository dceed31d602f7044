#include "folder/result_file.hpp"

#include <sys/stat.h>

#include <fmt/format.h>

#include <climits>
#include <fstream>
#include <set>

#include "launch/annex.hpp"
#include "launch/file_names.hpp"
#include "launch/spared_inputs.hpp"

namespace troth::keeper {

namespace {

constexpr int format_with_segments = 2;

// A program built with 0.2.0 or earlier could return two files of one name, or a name that is too long.
fs::path distinct_name(const fs::path& wanted, std::set<fs::path>& taken) {
  for (std::size_t number = 1;; ++number) {
    const std::string suffix = number == 1 ? "" : fmt::format(".{}", number);
    const std::string name = wanted.filename().string().substr(0, NAME_MAX - suffix.size()) + suffix;
    if (const auto [path, is_new] = taken.insert(wanted.parent_path() / name); is_new) return *path;
  }
}

Json parse_header(std::string_view line) {
  Json header = Json::parse(line);
  if (header.at("format") != format_version && header["format"] != format_with_segments)
    throw std::runtime_error("the result was written by another version of Troth");
  return header;
}

}  // namespace

std::string digest_of_sources(const Whereabouts& whereabouts) {
  Checksum checksum;
  for (const auto& [job, result] : whereabouts.results) checksum.add(job + "=" + result.hash + "\n");
  return whereabouts.results.empty() ? "" : checksum.blob().hash;
}

std::string segment_line(const Order& order) {
  return launch::annex_line("segment", order.submission.id, order.life, {{"token", order.token}});
}

void pack_result(const Order& order, const Json& done, const fs::path& folder, const ResultMail& mail,
                 const Sink& sink) {
  std::vector<std::pair<fs::path, Blob>> pieces;
  const auto add = [&](const std::string& path, Blob stated) {
    return pieces.emplace_back(folder / path, std::move(stated)).second.bytes;
  };
  Json header{{"format", format_version},
              {"job", order.submission.id},
              {"life", order.life},
              {"mail", mail},
              {"text_bytes", add(done.at("text_file"), done.at("text_blob"))},
              {"files", Json::array()}};
  header["inputs"] = list_inputs(order.submission);
  header["sources"] = digest_of_sources(order.whereabouts);
  if (!mail.emitted.empty()) header["files_emitted"] = mail.emitted.size();
  for (const Json& file : done.value("files", Json::array()))
    header["files"].push_back({{"name", file.at("name")}, {"bytes", add(file.at("path"), file.at("blob"))}});
  if (const Json spread = done.value("spread", Json()); !spread.is_null()) {
    header.update({{"format", format_with_segments},
                   {"segments", spread.at("segments").get<std::vector<Blob>>()},
                   {"token", order.token}});
    for (std::size_t index = 0; Json & file : header["files"])
      file["extents"] = spread.at("extents").at(index++);
    add(spread.at("table").at("path"), spread["table"].at("blob"));
  }
  sink(to_text(header) + "\n");
  for (const auto& [piece, stated] : pieces) {
    Checksum checksum;
    consume_chunks(piece, [&](std::string_view bytes) {
      checksum.add(bytes);
      sink(bytes);
    });
    if (const Blob read = checksum.blob(); read.bytes != stated.bytes || read.hash != stated.hash)
      throw std::runtime_error(piece.string() + " changed on the disk after it was written");
  }
}

Blob repack_result(const fs::path& head, const Sink& sink) {
  Checksum checksum;
  bool is_padded = false;
  read_chunks(head, [&](std::string_view bytes) {
    checksum.add(bytes);
    if (const std::size_t end = is_padded ? std::string_view::npos : bytes.find('\n');
        end != std::string_view::npos) {
      sink(std::string(bytes.substr(0, end)) + ' ');
      bytes.remove_prefix(end);
      is_padded = true;
    }
    sink(bytes);
  });
  return checksum.blob();
}

void Staging::release(const fs::path& draft) const {
  // Some file systems have no modes.
  if (mode) ::fchmod(Descriptor(draft, O_RDONLY | only_a_draft).get(), static_cast<mode_t>(*mode));
  require_leave();
}

void ResultReader::append(std::string_view bytes) try {
  if (failure_) return;
  if (!has_header_) {
    const std::size_t end = bytes.find('\n');
    line_ += bytes.substr(0, end);
    if (end == std::string_view::npos) return;
    bytes.remove_prefix(end + 1);
    read_header();
  }
  for (;;) {
    const std::string_view some = bytes.substr(0, left_);
    if (drafts_.empty()) {
      result_.text += some;
    } else {
      drafts_.back().append(some);
    }
    bytes.remove_prefix(some.size());
    left_ -= some.size();
    if (left_ > 0 || drafts_.size() == sizes_.size()) break;
    next_file();
  }
  if (!segments_.empty()) table_ += bytes;
} catch (const std::exception&) {
  failure_ = std::current_exception();
}

void ResultReader::read_header() {
  const Json header = parse_header(line_);
  has_header_ = true;
  left_ = header.at("text_bytes");
  result_.life = header.value("life", "");
  result_.emitted_files = header.value("files_emitted", std::size_t{0});
  if (header.contains("mail")) result_.mail = header["mail"].get<ResultMail>();
  result_.sources = header.value("sources", "");
  if (!folder_) return;
  result_.inputs = header.contains("inputs") ? JobInputs(header["inputs"]) : JobInputs::unknown();
  std::set<fs::path> taken;
  for (const Json& entry : header.at("files")) {
    fs::path target = *folder_;
    for (const fs::path& step : fs::path(launch::decode_name(entry.at("name"))).lexically_normal()) {
      target /= plain_name(step);
    }
    if (target == *folder_) throw std::runtime_error("a file of the result has no name");
    result_.files.push_back(distinct_name(target, taken));
    sizes_.push_back(entry.at("bytes"));
    extent_counts_.push_back(entry.value("extents", std::uint64_t{0}));
  }
  segments_ = header.value("segments", segments_);
}

// A result may have more files than this process may keep open, so each is closed under its passing name.
void ResultReader::close_file() {
  if (drafts_.empty()) return;
  const fs::path& path = drafts_.back().path();
  drafts_.back().publish(path);
  start_writeback(OpenFile(path, O_RDONLY | only_a_draft)
                      .descriptor());  // so that many files share one commit of a journal
}

void ResultReader::next_file() {
  close_file();
  const fs::path folder = result_.files[drafts_.size()].parent_path();
  if (staging_.drafts.empty()) make_durable_folder(folder);
  left_ = sizes_[drafts_.size()];
  drafts_.emplace_back(staging_.drafts.empty() ? folder : staging_.drafts).expect_sync();
}

void ResultReader::fill_from_segments(const Filler& filler) const {
  std::vector<fs::path> files;
  std::ranges::transform(drafts_, std::back_inserter(files), &Draft::path);
  std::vector<Filling> fillings;
  fillings.reserve(segments_.size());
  for (const Blob& segment : segments_) fillings.push_back({segment, files});
  const std::vector<launch::Extent> extents = rows_of<launch::Extent>(table_);
  for (std::size_t file = 0, next = 0; file < files.size(); ++file) {
    for (std::uint64_t size = sizes_[file], left = extent_counts_[file]; left > 0; --left) {
      const launch::Extent& extent = extents.at(next++);
      fillings.at(extent.segment)
          .landings.push_back({extent, file, std::exchange(size, size + extent.bytes)});
    }
  }
  for (Filling& filling : fillings)
    std::ranges::sort(filling.landings, {}, [](const Landing& landing) { return landing.extent.offset; });
  filler(fillings);
}

// To read all that other machines have written would take longer than writing it did.
std::vector<Staged> ResultReader::stage() {
  constexpr std::uint64_t checked_bytes = 64 << 10;
  const std::vector<launch::Extent> extents = rows_of<launch::Extent>(table_);
  std::vector<Staged> all;
  for (std::size_t index = 0, next = 0; index < drafts_.size(); ++index) {
    const Draft& draft = drafts_[index];
    Contents& contents = all.emplace_back(Staged{result_.files[index], draft.blob()}).contents;
    if (extent_counts_[index] == 0) continue;
    Checksum whole;
    whole.add(contents.whole);
    for (std::uint64_t left = extent_counts_[index]; left > 0; --left) {
      const launch::Extent& extent = extents.at(next++);
      whole.add(table_of(std::span(&extent.checksum, 1)));
      contents.bytes += extent.bytes;
    }
    Checksum start;
    read_start({draft.path(), O_RDONLY | only_a_draft}, draft.path(), std::min(contents.bytes, checked_bytes),
               std::bind_front(&Checksum::add, &start));
    contents = {contents.bytes, start.blob(), whole.blob().hash};
  }
  return all;
}

Unpacked ResultReader::publish(const Filler& filler) {
  if (failure_) std::rethrow_exception(failure_);
  if (!has_header_ || left_ > 0) throw std::runtime_error("the result is cut short");
  close_file();
  if (!segments_.empty()) fill_from_segments(filler);
  for (const Draft& draft : drafts_) OpenFile(draft.path(), O_RDONLY | only_a_draft).sync();
  std::set taken(result_.files.begin(), result_.files.end());
  std::map<fs::path, fs::path> last_in_folder;
  std::vector<Staged> staged = stage();
  std::vector<std::size_t> to_name;
  for (std::size_t index = 0; index < drafts_.size(); ++index) {
    fs::path& file = result_.files[index];
    if (result_.inputs.contains(file)) {
      if (has_content(file, identify(drafts_[index].path()))) continue;
      const fs::path input = std::exchange(file, launch::spare_name(file, taken));
      result_.spare_names.insert(staged[index].file = file);
      result_.spared.push_back(launch::spared_message(input, file));
    }
    to_name.push_back(index);
  }
  staging_.announce(staged);
  for (const std::size_t index : to_name) {
    const fs::path& file = result_.files[index];
    staging_.release(drafts_[index].path());
    if (!last_in_folder.contains(file.parent_path()) &&
        (staging_.drafts.empty() || file.parent_path() != folder_))
      make_durable_folder(file.parent_path());
    drafts_[index].publish_private(file);
    last_in_folder[file.parent_path()] = file;
  }
  for (const auto& [folder, file] : last_in_folder) sync_name(file);
  return std::move(result_);
}

ResultIndex index_result(const std::function<std::string(std::uint64_t, std::uint64_t)>& read) {
  std::string line;
  for (std::uint64_t asked = 0; line.size() == asked && line.find('\n') == std::string::npos;)
    line = read(0, asked = 2 * asked + launch::InputChecksums::chunk_bytes);
  line.resize(line.find('\n') + 1);
  const Json header = parse_header(line);
  std::uint64_t offset = line.size() + header.at("text_bytes").get<std::uint64_t>();
  std::uint64_t table_offset = offset;
  for (const Json& entry : header.at("files")) table_offset += entry.at("bytes").get<std::uint64_t>();
  const std::string table = read(table_offset, INT64_MAX);
  ResultIndex index{.segments = header.value("segments", std::vector<Blob>())};
  for (std::string_view rest = table; const Json& entry : header["files"]) {
    const std::uint64_t bytes = entry["bytes"];
    const std::string_view rows =
        rest.substr(0, entry.value("extents", std::size_t{0}) * sizeof(launch::Extent));
    rest.remove_prefix(rows.size());
    index.files.emplace(
        launch::decode_name(entry.at("name")),
        ResultIndex::File{std::exchange(offset, offset + bytes), bytes, rows_of<launch::Extent>(rows)});
  }
  return index;
}

std::optional<std::string> read_result_text(const fs::path& file, const Blob& whole,
                                            const std::string& text_hash) {
  if (text_hash.empty())
    return identify(file).hash == whole.hash ? std::optional(unpack_result(file, {}).text) : std::nullopt;
  std::ifstream stream(file, std::ios::binary);
  std::string line;
  std::getline(stream, line);
  const Json header = Json::parse(line, nullptr, false);
  const Json bytes = header.is_object() ? header.value("text_bytes", Json()) : Json();
  if (!bytes.is_number_unsigned() || bytes > whole.bytes) return std::nullopt;
  std::string text(bytes.get<std::size_t>(), '\0');
  stream.read(text.data(), std::ssize(text));
  Checksum checksum;
  checksum.add(text);
  return checksum.blob().hash == text_hash ? std::optional(std::move(text)) : std::nullopt;
}

Unpacked unpack_result(const fs::path& file, const std::optional<fs::path>& folder, const Filler& filler) {
  ResultReader reader(folder);
  read_chunks(file, [&](std::string_view bytes) { reader.append(bytes); });
  return reader.publish(filler);
}

}  // namespace troth::keeper
