#include "bem/options.hpp"

#include <cmath>
#include <filesystem>
#include <regex>

#include "arguments.hpp"

namespace bem {
namespace {

using hmatrix::Settings;

constexpr double most_frequencies = 4096;

// Unlike CLI::Range, this refuses NaN.
CLI::Validator between(double least, double most) {
  const std::string range = fmt::format("{:g} to {:g}", least, most);
  return {[=](const std::string& text) {
            const auto value = parse_number(text);
            return value && *value >= least && *value <= most
                       ? ""
                       : quote(text) + " is not a number from " + range;
          },
          range};
}

// A frequency, or FIRST:LAST:COUNT for evenly spaced ones.
void add_frequencies(const std::string& text, std::vector<double>& frequencies) {
  std::vector<std::string_view> fields;
  split(text, ':', fields);
  std::vector<double> numbers;
  numbers.reserve(fields.size());
  for (const std::string_view field : fields) numbers.push_back(parse_number(field).value_or(0));
  if (numbers.size() == 1) numbers = {numbers[0], numbers[0], 1};
  if (numbers.size() != 3 ||
      !std::ranges::all_of(numbers, [](double x) { return x > 0 && std::isfinite(x); }) ||
      numbers[2] != std::floor(numbers[2])) {
    throw CLI::ValidationError("--frequencies",
                               quote(text) + " is not a positive number or FIRST:LAST:COUNT");
  }
  if (static_cast<double>(frequencies.size()) + numbers[2] > most_frequencies) {
    throw CLI::ValidationError("--frequencies", fmt::format("the limit is {} frequencies", most_frequencies));
  }
  for (int step = 0; step < numbers[2]; ++step) {
    frequencies.push_back(numbers[0] + (numbers[1] - numbers[0]) * step / std::max(1.0, numbers[2] - 1));
  }
}

void add_reading_options(CLI::App& app, Options& options) {
  Reading& reading = options.reading;
  auto* group = app.add_option_group(
      "Reading", "For what a file leaves unsaid, or says in words that are not understood");
  const auto add_unit = [&](const char* name, Unit& unit, bool degrees_too, const char* help) {
    group->add_option_function<std::string>(
        name,
        [&unit, name, degrees_too](const std::string& text) {
          const auto parsed = parse_unit(text);
          if (!parsed || (parsed->is_degrees() && !degrees_too))
            throw CLI::ValidationError(name,
                                       quote(text) + " is not metres, km, cm, mm, feet, us-feet or fathoms");
          unit = *parsed;
        },
        help);
  };
  add_unit("--units", reading.units, true,
           "Of x and y, or of a mesh: degrees, metres, km, cm, mm, feet, us-feet or fathoms");
  add_unit("--height-units", reading.height_units, false, "Of the heights in a grid or in soundings");
  group
      ->add_option_function<std::string>(
          "--vertical",
          [&](const std::string& name) {
            reading.vertical = name == "depth" ? Vertical::depth : Vertical::height;
          },
          "Whether z is positive up or down")
      ->transform(CLI::IsMember({"height", "depth"}, CLI::ignore_case));
  group->add_option("--columns", reading.columns, "The columns of x, y and z, by name or number: lon,lat,3")
      ->delimiter(',')
      ->allow_extra_args(false);
  group->add_option("--receiver-columns", options.receivers_reading.columns, "The same, for --receivers")
      ->delimiter(',')
      ->allow_extra_args(false);
  group
      ->add_option_function<std::vector<std::string>>(
          "--no-data",
          [&](const std::vector<std::string>& texts) {
            for (const std::string& text : texts) {
              const auto marker = parse_number(text == "none" ? "nan" : text);
              if (!marker) throw CLI::ValidationError("--no-data", quote(text) + " is not a number or none");
              reading.no_data.push_back(*marker);
            }
          },
          "A height that marks missing data, once for each, or none")
      ->allow_extra_args(false);
  group
      ->add_option("--rhs-columns", options.right_hand_side_roles, "What each column of --rhs is: skip,re,im")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->transform(CLI::IsMember({"re", "im", "skip"}, CLI::ignore_case));
}

std::vector<LineRange> parse_lines(const char* option, const std::string& list) {
  std::vector<LineRange> ranges;
  std::vector<std::string_view> items;
  split(list, ',', items);
  for (const std::string_view item : items) {
    std::match_results<std::string_view::const_iterator> ends;
    if (std::regex_match(item.begin(), item.end(), ends, std::regex("([0-9]{1,12})(?:-([0-9]{1,12}))?")))
      ranges.push_back({std::stoul(ends[1]), std::stoul(ends[ends[2].matched ? 2 : 1])});
    if (ends.empty() || ranges.back().last < ranges.back().first)
      throw CLI::ValidationError(option, quote(item) + " is not a line's number or FIRST-LAST");
  }
  return ranges;
}

// A file may serve as several inputs.
std::vector<Answers*> answers_for(Options& options, std::string_view name) {
  std::vector<Answers*> found;
  for (const auto& [file, answers] : {std::pair(&options.surface_file, &options.reading.answers),
                                      {&options.right_hand_side_file, &options.right_hand_side_answers},
                                      {&options.receivers_file, &options.receivers_reading.answers}}) {
    if (!file->empty() &&
        std::filesystem::path(*file).lexically_normal() == std::filesystem::path(name).lexically_normal())
      found.push_back(answers);
  }
  return found;
}

// Requires: the options that name the files have been added, so that they are read first.
void add_table_options(CLI::App& app, Options& options) {
  auto* group = app.add_option_group(
      "Text and tables", "For a file with text or two readings. Each names its file, as in bay.csv:7");
  const auto add = [&](const char* name, const char* help, void (*apply)(const std::string&, Answers&)) {
    const auto take = [&options, name, apply](const std::vector<std::string>& texts) {
      for (const std::string& text : texts) {
        const std::size_t colon = text.rfind(':');
        const auto inputs = answers_for(options, colon == std::string::npos ? "" : text.substr(0, colon));
        if (inputs.empty())
          throw CLI::ValidationError(name,
                                     quote(text) + " does not start with the name of an input and a colon");
        for (Answers* answers : inputs) apply(text.substr(colon + 1), *answers);
      }
    };
    group->add_option_function<std::vector<std::string>>(name, take, help)->allow_extra_args(false);
  };
  const auto ignore_text = [&options](const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      const auto inputs = answers_for(options, name);
      if (inputs.empty())
        throw CLI::ValidationError("--ignore-text", quote(name) + " is not the name of an input");
      for (Answers* answers : inputs) answers->ignores_text = true;
    }
  };
  group
      ->add_option_function<std::vector<std::string>>(
          "--ignore-text", ignore_text, "FILE, whose titles, comments and further columns do not matter")
      ->allow_extra_args(false);
  add("--separator", "FILE:comma, semicolon, bar, tab, blank or none",
      [](const std::string& word, Answers& answers) {
        const auto* const found =
            std::ranges::find(separators, word, &decltype(separators)::value_type::first);
        if (found == separators.end())
          throw CLI::ValidationError("--separator",
                                     quote(word) + " is not comma, semicolon, bar, tab, blank or none");
        answers.dialect.separator = found->second;
      });
  add("--decimal", "FILE:point or FILE:comma", [](const std::string& word, Answers& answers) {
    if (word != "point" && word != "comma")
      throw CLI::ValidationError("--decimal", quote(word) + " is not point or comma");
    answers.dialect.decimal = word == "point" ? '.' : ',';
  });
  add("--skip-lines", "Lines to leave out: FILE:3,7-9", [](const std::string& list, Answers& answers) {
    std::ranges::copy(parse_lines("--skip-lines", list), std::back_inserter(answers.skipped));
  });
  add("--take-lines", "Lines that are rows: FILE:3,7-9", [](const std::string& list, Answers& answers) {
    std::ranges::copy(parse_lines("--take-lines", list), std::back_inserter(answers.taken));
  });
}

void add_problem_options(CLI::App& app, Options& options) {
  auto* surface = app.add_option_group("Surface");
  surface->add_option("file", options.surface_file, "A Gmsh mesh, an ESRI ASCII grid or XYZ soundings");
  surface->add_option("--seafloor", options.seafloor, "The built-in seafloor, with this many unknowns")
      ->check(CLI::Range(std::size_t{1}, max_unknowns));
  surface->require_option(1);
  app.add_option("--rhs", options.right_hand_side_file, "Right-hand sides, one a column, as .npy or CSV");
  app.add_option_function<std::vector<std::string>>(
         "--frequencies,--frequency",
         [&](const std::vector<std::string>& items) {
           for (const std::string& item : items) add_frequencies(item, options.frequencies);
         },
         "Solve Helmholtz's equation at these frequencies in Hz: 50,60 or FIRST:LAST:COUNT")
      ->delimiter(',')
      ->allow_extra_args(false);
  app.add_option("--sound-speed", options.sound_speed, "In m/s")->check(between(1e-6, 1e9));
  app.add_option("--out", options.out, "In a direct run, the folder for the files");
  app.add_flag("--serve", options.serve,
               "Keep the factors, and answer solves from Python's troth.bem.factor");
  auto* save =
      app.add_flag("--save-factors", options.save_factors, "Keep the H-LU's factors as a file of the result");
  app.add_option("--factors", options.factor_files,
                 "Factors that an earlier job saved; once for each frequency")
      ->allow_extra_args(false)
      ->excludes(save);
  app.add_option("--receivers", options.receivers_file,
                 "Points at which to find the field, as rows of x, y and z");
  app.add_option("--tolerance", options.settings.tolerance,
                 "The relative error of the solution, against a dense solve")
      ->check(between(Settings::tolerances.least, Settings::tolerances.most));
  app.add_option("--max-quadrature-error", options.max_quadrature_error,
                 "Fail if exact integrals would change the solution by more")
      ->check(between(1e-12, 1e12));
  app.add_option_function<std::string>(
         "--method",
         [&](const std::string& name) { options.method = name == "hlu" ? Method::hlu : Method::patches; },
         "Factor the whole matrix, or patches of it and iterate, which gains more from a cluster")
      ->transform(CLI::IsMember({"hlu", "patches"}, CLI::ignore_case));
}

void add_tuning_options(CLI::App& app, Options& options) {
  const auto add = [&](const char* name, auto& value, const char* help, Settings::Limits limits) {
    app.add_option(name, value, help)
        ->check(between(limits.least, limits.most))
        ->group("Tuning, which changes the rounding");
  };
  add("--max-rank", options.settings.max_rank, "A block of higher rank splits in four", Settings::max_ranks);
  add("--leaf-size", options.settings.leaf_size, "The most rows of a dense block", Settings::leaf_sizes);
  add("--panel-size", options.settings.panel_size, "The most rows of a low-rank factor in one task",
      Settings::panel_sizes);
  add("--patch-size", options.patch_size, "The most cells in a patch", {256, 65536});
  add("--terms", options.settings.terms, "The most terms in one truncated sum", Settings::term_counts);
  add("--eta", options.settings.eta,
      "Clusters are far apart if the smaller's diameter is within eta times their gap", Settings::etas);
  auto* placing = app.add_option_group("Placement, which changes no result");
  placing->add_option("--machines", options.machines,
                      "How many machines one H-LU uses; 0 chooses by the network and the memory");
  placing
      ->add_option("--strip", options.strip, "How many rows of the factors in a run are kept on one machine")
      ->check(between(64, max_unknowns));
}

}  // namespace

std::optional<int> parse_options(std::vector<std::string> arguments, Options& options) {
  CLI::App app("Solves a single-layer boundary-element system by H-LU", "troth-bem");
  app.option_defaults()->always_capture_default();
  add_problem_options(app, options);
  add_reading_options(app, options);
  add_table_options(app, options);
  add_tuning_options(app, options);
  app.final_callback([&] {
    for (const auto& [name, count] : {std::pair("--columns", options.reading.columns.size()),
                                      {"--receiver-columns", options.receivers_reading.columns.size()}}) {
      if (count != 0 && count != 3) throw CLI::ValidationError(name, "give three, for x, y and z");
    }
    const std::size_t files = options.factor_files.size();
    if (files != 0 && files != std::max<std::size_t>(options.frequencies.size(), 1))
      throw CLI::ValidationError("--factors", "give it once for each frequency, in the same order");
    if ((files != 0 || options.save_factors) && options.method != Method::hlu)
      throw CLI::ValidationError("--method", "only the H-LU has factors to save or to read");
    if (options.serve && (options.frequencies.size() > 1 || options.method != Method::hlu))
      throw CLI::ValidationError("--serve", "it needs the H-LU, and at most one frequency");
  });
  return apps::parse_arguments(app, std::move(arguments));
}

}  // namespace bem
