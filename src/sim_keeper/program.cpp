#include "sim_keeper/program.hpp"

#include <fmt/ranges.h>

#include "folder/letter.hpp"
#include "folder/result_file.hpp"

namespace troth::keeper::simulated {

TROTH_JSON(Program, serial, steps, letters, has_segment, groups)

Program Program::of(const Submission& submission) { return Json::parse(submission.command.at(1)); }

Names Program::command() const { return {"model", to_text(*this)}; }

FilePointer Program::file(const std::string& job) const { return make_file(to_text(*this), {.job = job}); }

std::string text_after(const Names& messages) { return fmt::format("after [{}]", fmt::join(messages, " ")); }

FilePointer make_letter(const std::string& job, const std::string& life, bool is_emitted,
                        const std::string& name, const std::string& text) {
  File file = *make_file(letter_line(job, life, is_emitted, name) + text,
                         {.job = job, .life = life, .is_annex = true});
  if (is_emitted) file.header.emitted[name] = file.blob().hash;
  return std::make_shared<const File>(std::move(file));
}

FilePointer make_segment(const Order& order) {
  return make_file(segment_line(order),
                   {.job = order.submission.id, .life = order.life, .is_annex = true, .token = order.token});
}

FilePointer make_result(const Order& order, Stray header, const std::string& text) {
  header.job = order.submission.id;
  header.life = order.life;
  header.is_result = true;
  Json line{{"format", format_version}, {"job", header.job},
            {"life", header.life},      {"text_bytes", text.size()},
            {"files", Json::array()},   {"mail", ResultMail{header.emitted, header.sent}}};
  if (!header.segments.empty())
    line.update({{"segments", header.segments}, {"token", header.token = order.token}});
  return make_file(to_text(line) + "\n" + text, std::move(header));
}

}  // namespace troth::keeper::simulated
