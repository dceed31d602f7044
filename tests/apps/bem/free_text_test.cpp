// No text is interpreted, and none is passed over unless the user says so or it is a title.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "bem/input/coordinates.hpp"
#include "bem/input/right_hand_side.hpp"

namespace bem {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::EndsWith;
using testing::HasSubstr;

// Under `head`, and each with `tail`. The heights are positive, so that a sign matters.
std::string survey(const std::string& head, const std::string& tail = "") {
  return fmt::format("{0}\n0,0,5{1}\n1000,0,6{1}\n0,900,7{1}\n1100,950,9{1}\n", head, tail);
}

std::string verdict(const std::string& text, const Reading& reading = {}, const std::string& receivers = "") {
  try {
    const Mesh mesh = read_mesh({"in", text}, reading);
    if (!receivers.empty()) read_receivers({"at", receivers}, mesh);
  } catch (const InputError& error) {
    return error.what();
  }
  return "read";
}

const Reading ignoring{.answers = {.ignores_text = true}};
const std::string full_header = "x (m),y (m),elevation (m)";
const std::string grid_head = "ncols 2\nnrows 2\nxllcorner 0\nyllcorner 0\ncellsize 1000\n";
const std::string grid = grid_head + "5 6\n7 9\n";
const std::string gmsh_head = "$MeshFormat\n2.2 0 8\n$EndMeshFormat\n$Nodes\n3\n1 0 0 0\n";
const std::string gmsh_rest = "2 1 0 0\n3 1 1 0\n$EndNodes\n$Elements\n1\n1 2 2 0 1 1 2 3\n$EndElements\n";
const std::string gmsh = gmsh_head + gmsh_rest;

std::vector<Point> points(const std::string& text, const Reading& reading = {}) {
  return read_mesh({"in", text}, reading).points;
}

TEST(FreeText, ItIsQuotedWhereverItIsAndEitherOptionAcceptsIt) {
  struct Place {
    std::string before, after;
    std::size_t line;
  };
  const std::vector<Place> places{{"", survey("").substr(1), 1},
                                  {"", survey("x,y,z"), 1},
                                  {"x,y,z\n", survey("").substr(1), 2},
                                  {full_header + '\n', survey("").substr(1), 2},
                                  {survey(full_header), "", 6},
                                  {"", grid, 1},
                                  {"ncols 2\n", grid.substr(8), 2},
                                  {grid_head, "5 6\n7 9\n", 6},
                                  {grid_head + "5 6\n", "7 9\n", 7},
                                  {grid, "", 8},
                                  {"", gmsh, 1},
                                  {gmsh_head, gmsh_rest, 7},
                                  {gmsh, "", 14},
                                  {gmsh + "$Comments\n", "$EndComments\n", 15}};
  for (const std::string text : {"Arvot on kerrottu sadalla", "Tiefen in Fuss", "North Ridge survey",
                                 "0 means no data", "单位：英寸", "x-Achse Anzahl Punkte 2000"}) {
    for (const auto& [before, after, line] : places) {
      const std::string file = fmt::format("{}# {}\n{}", before, text, after);
      EXPECT_THAT(verdict(file),
                  AllOf(HasSubstr(fmt::format("line {}: \"{}\" is not read", line, text)),
                        HasSubstr("--ignore-text in "), EndsWith(fmt::format("--skip-lines in:{}", line))))
          << file;
      EXPECT_EQ(points(file, ignoring), points(before + after)) << file;
      EXPECT_EQ(points(file, {.answers = {.skipped = {{line, line}}}}), points(before + after)) << file;
    }
  }
  // No option for text passes over a unit that the reader knows, unless the header has stated its own.
  for (const std::string text : {"Depth in feet", "单位：英尺"}) {
    for (const auto& [before, after, line] : places) {
      const std::string file = fmt::format("{}# {}\n{}", before, text, after);
      EXPECT_THAT(verdict(file), HasSubstr(fmt::format("line {}: \"{}\" is not read", line, text))) << file;
      for (const Reading& reading : {ignoring, Reading{.answers = {.skipped = {{line, line}}}}})
        EXPECT_THAT(verdict(file, reading),
                    HasSubstr(file.starts_with(full_header) ? "read" : "--units UNIT"))
            << file;
    }
  }
  EXPECT_THAT(verdict(gmsh + "$Units\nmm\n$EndUnits\n", {.answers = {.skipped = {{14, 16}}}}),
              HasSubstr("--units UNIT"));
}

TEST(FreeText, ItNeedsNoMark) {
  for (const std::string& file : {survey("All in feet"), "All in feet\n" + grid, "All in feet\n" + gmsh,
                                  gmsh + "All in feet\n", gmsh + "$Comments\nAll in feet\n$EndComments\n"}) {
    EXPECT_THAT(verdict(file), HasSubstr("\"All in feet\" is not read")) << file;
    EXPECT_THAT(verdict(file, ignoring), HasSubstr("--units UNIT")) << file;
    const Unit heights = file.find("$Mesh") == std::string::npos ? metres : Unit{};
    EXPECT_EQ(verdict(file, {metres, heights, {}, {}, {}, ignoring.answers}), "read") << file;
  }
  EXPECT_THAT(verdict(gmsh + "$Units\nmm\n$EndUnits\n"), HasSubstr("line 15: \"mm\" is not read"));
  EXPECT_THAT(verdict("NODATA_value 5 # land\n" + grid), HasSubstr("\"5 # land\" is not a plain number"));
  EXPECT_EQ(verdict(gmsh + "$NodeData\n1\n\"p\"\n$EndNodeData\n$Comments\n$EndComments\n"), "read");
  EXPECT_EQ(verdict(survey("#\n# =====\nx,y,z\n-------")), "read");
  EXPECT_EQ(verdict(survey("sep=,\nx,y,z")), "read");
}

TEST(FreeText, AGridUnderManyTitlesIsStillAGrid) {
  std::string file = grid;
  for (int line = 0; line < 30; ++line) file.insert(0, "Notes\n");
  EXPECT_THAT(verdict(file), EndsWith("--skip-lines in:1-30"));
  EXPECT_EQ(points(file, ignoring), points(grid));
}

TEST(FreeText, OneTitlePassesIfTheUnitsAndTheSignAreStated) {
  const Reading all{metres, metres, Vertical::height};
  const std::vector<std::pair<std::string, Reading>> stated{
      {survey(full_header), {}},
      {survey("Easting (m),Northing (m),Depth (ft)"), {}},
      {survey("x,y,z\nm,m,m positive up"), {}},
      {survey("x (m),y (m),z (m)"), {.vertical = Vertical::depth}},
      {survey("x,y,depth"), {metres, metres}},
      {survey("x,y,z"), all},
      {grid, all}};
  for (const auto& [file, reading] : stated) {
    for (const std::string mark : {"", "# "}) {
      const std::string titled =
          fmt::format("{}Petrel Bank survey of the second leg, as it was after cleaning\n{}", mark, file);
      EXPECT_EQ(points(titled, reading), points(file, reading)) << titled;
      EXPECT_THAT(read_mesh({"in", titled}, reading).account,
                  Contains(HasSubstr("\"Petrel Bank survey of the second leg, as it was after cleaning\"")));
      EXPECT_THAT(verdict("# Bay\n" + titled, reading), EndsWith("--skip-lines in:1-2")) << titled;
    }
  }
  const std::vector<std::pair<std::string, Reading>> open{{survey("x (m),y (m),z (m)"), {}},
                                                          {survey("x,y,elevation (m)"), {}},
                                                          {survey("x (m),y (m),depth"), {}},
                                                          {survey("").substr(1), all},
                                                          {survey("V1,V2,V3"), all},
                                                          {grid, {metres, metres}},
                                                          {gmsh, {metres}}};
  for (const auto& [file, reading] : open)
    EXPECT_THAT(verdict("Bay\n" + file, reading), HasSubstr("\"Bay\" is not read")) << file;
  EXPECT_THAT(verdict("Bay\n" + survey(full_header) + "# end"), EndsWith("--skip-lines in:7"));
  EXPECT_THAT(verdict("\"Bay\nin feet\"\n" + survey(full_header)), HasSubstr("is not read"));
}

TEST(FreeText, AFurtherColumnIsQuotedAndEitherOptionAcceptsIt) {
  for (const std::string tail : {",ft", ",0.01", ",calm"}) {
    const std::string header = tail == ",ft" ? full_header : "x,y,z";
    const std::string file = survey(header + ",Notes", tail);
    EXPECT_THAT(verdict(file),
                AllOf(HasSubstr("the column \"Notes\" is not read"), EndsWith("--columns 1,2,3")));
    EXPECT_EQ(points(file, ignoring), points(survey(full_header)));
    EXPECT_EQ(points(file, {.columns = {"1", "2", "3"}}), points(survey(full_header)));
  }
  EXPECT_EQ(verdict(",x,y,z\na,0,0,-5\nb,100,0,-6\nc,0,100,-7\n"), "read");
  EXPECT_THAT(verdict(",x,y,z\nft,0,0,-5\nft,100,0,-6\nft,0,100,-7\n"), EndsWith("--columns 2,3,4"));
}

TEST(FreeText, ReceiversAnswerForTheirOwn) {
  const Reading all{metres, metres, Vertical::height, {}, {}, {.ignores_text = true}};
  EXPECT_THAT(verdict(grid, all, "Hydrophones\nx,y,z\n5,6,7\n"), EndsWith("--skip-lines at:1"));
  EXPECT_THAT(verdict(grid, all, "x,y,z,unit\n5,6,7,ft\n"), EndsWith("--receiver-columns 1,2,3"));
  const Mesh mesh = read_mesh({"in", grid}, {});
  std::string account;
  read_receivers({"at", "Hydrophones\n" + full_header + "\n5,6,7\n"}, mesh, &account);
  EXPECT_THAT(account, HasSubstr("\"Hydrophones\""));
  EXPECT_EQ(read_receivers({"at", "# en pieds\nx,y,z,unit\n5,6,7,ft\n"}, mesh, &account, ignoring)[0],
            (Point{5, 6, 7}));
  EXPECT_THAT(account, HasSubstr("lines ignored as text: 1"));
  EXPECT_THROW(read_receivers({"at", "# in feet\nx,y,z\n5,6,7\n"}, mesh, &account, ignoring), InputError);
}

TEST(FreeText, SoDoLoads) {
  const Mesh mesh = read_mesh({"in", grid}, {});
  for (const char* file : {"In kPa\np\n7\n8\n", "7\n8\n# In kPa\n", "p;In kPa\n7;yes\n8;yes\n"}) {
    EXPECT_THAT(
        [&] {
          read_right_hand_sides({"f", file}, mesh);
        },
        testing::ThrowsMessage<InputError>(
            AllOf(HasSubstr("\"In kPa\" is not read"), HasSubstr("--ignore-text f"))));
    EXPECT_THAT(read_right_hand_sides({"f", file}, mesh, {}, ignoring.answers).values,
                testing::ElementsAre(7.0, 8.0));
  }
}

TEST(FreeText, AHeaderThatDoesNotFitIsText) {
  EXPECT_THAT(verdict("Latitude N Longitude E Water depth\n0 0 5\n900 0 6\n0 900 7\n"),
              HasSubstr("Water depth\" is not read"));
  const Mesh mesh = read_mesh({"in", grid}, {});
  EXPECT_THAT(
      [&] {
        read_right_hand_sides({"f", "real part imaginary part\n1 2\n3 4\n"}, mesh);
      },
      testing::ThrowsMessage<InputError>(HasSubstr("imaginary part\" is not read")));
}

TEST(FreeText, IgnoringItDropsNoRow) {
  EXPECT_THAT(verdict("n,x,y,z\n#1,0,0,-5\nb,100,0,-6\nc,0,100,-7\n", ignoring),
              HasSubstr("--take-lines in:2"));
}

TEST(Headers, AnEmptyAxisIsNamed) {
  EXPECT_THAT(verdict("x,y,depth\n0,0,\n900,0,\n0,900,\n"),
              HasSubstr("\"depth\" holds few or no plain numbers"));
}

TEST(Headers, DegreesAreNoticedUnderAnyName) {
  for (const char* rows : {"5.13,60.51,176\n5.14,60.51,150\n5.13,60.52,190\n",
                           "5,60,100\n7,60,100\n5,62,100\n", "-10,40,4000\n5,40,200\n-10,55,900\n"})
    EXPECT_THAT(verdict(std::string("Easting,Northing,Depth\n") + rows), HasSubstr("could be degrees"))
        << rows;
  EXPECT_EQ(verdict("Easting,Northing,Depth\n10,10,60\n50,10,61\n10,50,63\n"), "read");
}

TEST(Headers, NegativeDepthsOfReceiversBesidePositiveOnesHaveTwoReadings) {
  EXPECT_THAT(verdict(survey("x,y,depth"), {}, "x,y,Depth\n5,5,-2\n"), HasSubstr("z (positive down)"));
  EXPECT_EQ(verdict(survey("x,y,depth"), {}, "x,y,z (positive down)\n5,5,-2\n"), "read");
}

}  // namespace
}  // namespace bem
