// Files as people save them give the same surface as clean ones, and doubtful files are refused by cause and
// line.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/algorithm/string.hpp>
#include <cmath>
#include <numbers>

#include "bem/input/coordinates.hpp"
#include "bem/input/right_hand_side.hpp"
#include "bem/output/formats.hpp"

namespace bem {
namespace {

using boost::replace_all_copy;
using boost::replace_first_copy;
using testing::HasSubstr;
using Triangles = std::vector<std::array<Point, 3>>;
using Values = std::vector<std::complex<double>>;

const std::string xyz = "0 1000 -5.5\n1000 1000 -6\n2000 1000 -7\n0 0 -8\n1000 0 -9.25\n2000 0 -10\n";
const std::string grid_header = "ncols 3\nnrows 2\nxllcorner -500\nyllcorner -500\ncellsize 1000\n";
const std::string grid = grid_header + "-5.5 -6 -7\n-8 -9.25 -10\n";
const std::string gmsh2 =
    "$MeshFormat\n2.2 0 8\n$EndMeshFormat\n$Nodes\n4\n1 0 0 0\n2 1 0 0\n3 1 1 0\n7 0 1 0.5\n$EndNodes\n"
    "$Elements\n3\n1 1 2 0 1 1 2\n2 2 2 0 1 1 2 3\n3 2 2 0 1 1 3 7\n$EndElements\n";
const std::string gmsh4 =
    "$MeshFormat\n4.1 0 8\n$EndMeshFormat\n$PhysicalNames\n1\n2 1 \"sea bed\"\n$EndPhysicalNames\n"
    "$Nodes\n2 4 1 7\n0 1 0 1\n1\n0 0 0\n2 1 1 3\n2\n3\n7\n1 0 0 9 9\n1 1 0 9 9\n0 1 0.5 9 9\n$EndNodes\n"
    "$Elements\n2 3 1 3\n0 1 15 1\n1 1\n2 1 2 2\n2 1 2 3\n3 1 3 7\n$EndElements\n";

// Whether the helpers below give --ignore-text. free_text_test.cpp has what becomes of text without it.
bool ignores_text = false;

// For files that have titles, comments or further columns. All others must be read with no option.
class IgnoringText : public testing::Test {
  void SetUp() override { ignores_text = true; }
  void TearDown() override { ignores_text = false; }
};

Mesh mesh_of(const std::string& text, Reading reading = {}) {
  reading.answers.ignores_text = ignores_text;
  return read_mesh({"in", text}, reading);
}

Triangles triangles(const std::string& text, const Reading& reading = {}) {
  const Mesh mesh = mesh_of(text, reading);
  Triangles result;
  for (std::size_t cell = 0; cell < mesh.cells(); ++cell) {
    result.push_back({mesh.corner(cell, 0), mesh.corner(cell, 1), mesh.corner(cell, 2)});
  }
  return result;
}

// Right-hand sides for a mesh of two triangles and four points.
Values sides(const std::string& text) {
  return read_right_hand_sides({"in", text}, read_gmsh({"", gmsh2}), {}, {.ignores_text = ignores_text})
      .values;
}

// Rows such as "1,2" could be one number, so this says that their commas separate.
Answers commas_if_any(const std::string& text) {
  return {.dialect = {text.find(',', text.rfind('\n', text.size() - 2)) != std::string::npos ? ',' : '\0'},
          .ignores_text = ignores_text};
}

Values listed(const std::string& text) {
  return read_right_hand_sides({"in", text}, read_gmsh({"", gmsh2}), {}, commas_if_any(text)).values;
}

template <class Read>
std::string refusal(Read read, const std::string& text) {
  try {
    read(text);
  } catch (const InputError& error) {
    return error.what();
  }
  return "accepted";
}

std::string refusal(const std::string& text) {
  return refusal([](const std::string& file) { triangles(file); }, text);
}

TEST(Readers, TheFormatsAgree) {
  const Triangles square{{{{0, 0, 0}, {1, 0, 0}, {1, 1, 0}}}, {{{0, 0, 0}, {1, 1, 0}, {0, 1, 0.5}}}};
  EXPECT_EQ(triangles(gmsh2), square);
  EXPECT_EQ(triangles(gmsh4), square);
  ASSERT_EQ(triangles(grid).size(), 4);
  EXPECT_EQ(triangles(grid)[0], (std::array<Point, 3>{{{0, 1000, -5.5}, {0, 0, -8}, {1000, 0, -9.25}}}));
  EXPECT_EQ(triangles(xyz), triangles(grid));
}

TEST(Readers, EveryFormatSurvivesAnEditor) {
  for (const std::string& clean : {xyz, grid, gmsh2, gmsh4}) {
    for (const std::string& saved :
         {replace_all_copy(clean, "\n", "\r\n"), replace_all_copy(clean, "\n", "\r"), "\xEF\xBB\xBF" + clean,
          replace_all_copy(clean, "\n", " \n\n"), replace_all_copy(clean, " ", "\t"),
          replace_all_copy(clean, " ", "   "), boost::to_upper_copy(clean), boost::trim_right_copy(clean)}) {
      EXPECT_EQ(triangles(saved), triangles(clean)) << saved;
    }
  }
}

TEST_F(IgnoringText, EveryFormatSurvivesATitle) {
  for (const std::string& clean : {xyz, grid, gmsh2, gmsh4}) {
    for (const std::string title : {"Survey of the bay, 2026\n\n", "# exported\n"})
      EXPECT_EQ(triangles(title + clean), triangles(clean)) << title + clean;
  }
}

TEST(Readers, BathymetrySurvivesASpreadsheet) {
  for (const std::string& clean : {xyz, grid}) {
    const std::string semicolons = replace_all_copy(clean, " ", ";");
    for (const std::string& saved :
         {replace_all_copy(clean, " ", ","), replace_all_copy(clean, " ", ", "), semicolons,
          replace_all_copy(semicolons, ".", ","), replace_all_copy(clean, ".", ","),
          replace_all_copy(semicolons, "\n", ";;\n;;;\n"), replace_all_copy(clean, "-", "\xE2\x88\x92")}) {
      EXPECT_EQ(triangles(saved), triangles(clean)) << saved;
    }
  }
}

TEST_F(IgnoringText, AHeaderChoosesTheColumns) {
  const std::string named =
      "Leg 4\n,\"Depth (m)\",Ship,Northing,Easting\n0,-5,\"Ada, II\",0,0\n1,-6,Bo,0,10\n2,-7,Bo,10,0\n";
  EXPECT_EQ(triangles(named), triangles("0 0 -5\n10 0 -6\n0 10 -7\n", {metres}));
  EXPECT_THAT(refusal("1 0 0 -5\n2 10 0 -6\n3 0 10 -7\n"),
              HasSubstr("line 1: cannot tell which of 4 columns"));
}

TEST(Readers, CellsWithoutDataLeaveHoles) {
  const Triangles holed = triangles(replace_first_copy(grid, "-7", "-9999"));
  EXPECT_EQ(holed.size(), 3);
  EXPECT_EQ(
      triangles("NODATA_value -3.4028234663852886e+38\n" + replace_first_copy(grid, "-7", "-3.402823e38")),
      holed);
  EXPECT_EQ(triangles("NODATA_value nan\n" + replace_first_copy(grid, "-7", "NaN")), holed);
  for (const char* marker : {"-9999", "NaN", "NA", "", "-32768"}) {
    EXPECT_EQ(triangles(replace_first_copy(replace_all_copy(xyz, " ", ","), "-7", marker)), holed) << marker;
  }
}

TEST(Readers, ARaggedEdgeGivesNoSlivers) {
  EXPECT_EQ(triangles(replace_first_copy(xyz, "1000 0 ", "1000 0.01 ")).size(), 4);
}

TEST_F(IgnoringText, AColumnIsNotChosenBesideAnotherThatMayBeItsAxis) {
  const std::string rows = "\n0,0,-5,1\n100,0,-6,1\n0,100,-7,1\n";
  for (const std::string header : {"x,y,Hydrophone Depth,Water Depth", "x,y,Sonar Depth,Altitude",
                                   "Beam Easting,y,z,X", "x,y,value,band"})
    EXPECT_THAT(refusal(header + rows), HasSubstr("cannot tell which of the columns")) << header;
  const Triangles plain = triangles("0 0 -5\n100 0 -6\n0 100 -7\n");
  for (const std::string header : {"x,y,band_data,band", "x,y,Band 1,count"})
    EXPECT_EQ(triangles(header + rows), plain) << header;
  EXPECT_EQ(triangles("x,y,z,Depth Sensor\n0,0,-5,EM\n100,0,-6,EM\n0,100,-7,EM\n"), plain);
}

TEST(Readers, AColumnThatMentionsXOrYIsAskedAboutToo) {
  const Triangles plain = triangles("0 0 -5\n100 0 -6\n0 100 -7\n");
  for (const std::string name : {"normal_x", "n_hits", "East Velocity", "x_uncertainty"}) {
    const std::string file = "x,y,z," + name + "\n0,0,-5,1\n100,0,-6,2\n0,100,-7,3\n";
    EXPECT_THAT(refusal(file), HasSubstr("give --columns 1,2,3")) << name;
    EXPECT_EQ(triangles(file, {.columns = {"1", "2", "3"}}), plain) << name;
  }
  EXPECT_THAT(refusal("x,y,band\n0,0,-5\n100,0,-6\n0,100,-7\n"), HasSubstr("--columns"));
}

TEST_F(IgnoringText, NoWordSettlesWhichOfTwoColumnsIsAnAxis) {
  const Triangles plain = triangles("0 0 -5\n100 0 -6\n0 100 -7\n");
  for (const std::string name :
       {"Sounding ID", "sounding_time", "Seabed Type", "depth_min", "Max Depth (m)",
        "Depth after tide correction", "dZ", "Number of soundings", "Tide Height (m)", "Seafloor Temp",
        "Depth Confidence", "Standard deviation of depth", "Depth Uncertainty (95% CI)", "depth_source"}) {
    const std::string file = "x,y,depth," + name + "\n0,0,-5,1\n100,0,-6,2\n0,100,-7,3\n";
    EXPECT_THAT(refusal(file), HasSubstr("for \"depth\" give --columns 1,2,3, or for \"" + name +
                                         "\" give --columns 1,2,4"));
    EXPECT_EQ(triangles(file, {.columns = {"1", "2", "3"}}), plain) << name;
  }
  EXPECT_EQ(triangles("x,y,z,Depth Sensor\n0,0,-5,\n100,0,-6,EM2040\n0,100,-7,EM2040\n"), plain);
  EXPECT_EQ(triangles(",x,y,band1\n0,0,0,-5\n1,100,0,-6\n2,0,100,-7\n"), plain);
}

TEST(Readers, ARivalIsNotDroppedForOneWordOrOneCell) {
  for (const std::string name : {"Source Depth", "Sensor Depth (positive down)", "High precision depth",
                                 "Tide corrected depth", "Max Sensor Depth", "Diver depth (map units)"}) {
    EXPECT_THAT(refusal("x,y,Water Depth," + name + "\n0,0,5,1\n100,0,6,2\n0,100,7,3\n"),
                HasSubstr("cannot tell which of the columns"))
        << name;
  }
  for (const std::string cell : {"NaN", "?", "missing"}) {
    EXPECT_THAT(refusal("x,y,Altitude,Sonar Depth\n0,0,5," + cell + "\n100,0,6,2\n0,100,7,3\n"),
                HasSubstr("cannot tell which of the columns"))
        << cell;
  }
}

TEST_F(IgnoringText, ARowThatSumsUpOthersIsAQuestionUnderAnyLabel) {
  const std::string head = "Station,x,y,z\n";
  const std::string rows = "a,0,0,-5\nb,100,0,-6\nc,0,100,-7\nd,130,150,-9\n";
  for (const std::string row :
       {"Gesamt,230,250,-27", "Avg,57.5,62.5,-6.75", "q,58,62.5,-6.8", "Max,130,150,-5", "lo,0,0,-9",
        "mid,50,50,-6.5", "sd,67.5,75.0,1.7", "n,4,4,4", ",230,250,-27", "mix,4,62.5,-27"}) {
    const std::string below = fmt::format("{}{}{}\n", head, rows, row);
    EXPECT_THAT(refusal(below), HasSubstr("give --take-lines in:6 or --skip-lines in:6")) << row;
    EXPECT_THAT(refusal(fmt::format("{}{}\n{}", head, row, rows)), HasSubstr("--skip-lines in:2")) << row;
    EXPECT_EQ(triangles(below, {.answers = {.skipped = {{6, 6}}}}), triangles(head + rows));
  }
  const std::string averaged = head + rows + "Avg,57.5,62.5,-6.75\n";
  EXPECT_EQ(mesh_of(averaged, {.answers = {.taken = {{6, 6}}}}).points.size(), 5);
  EXPECT_THAT(refusal(averaged + "Min,0,0,-9\nMax,130,150,-5\n"), HasSubstr("--skip-lines in:6-8"));
  EXPECT_THAT(refusal(head + rows + "Leg 1,230,250,-27\ne,300,0,-4\nf,300,90,-3\nLeg 2,600,90,-7\n"),
              HasSubstr("--skip-lines in:6,9"));
  EXPECT_THAT(refusal("0 0 -5\n100 0 -6\n0 100 -7\n100 100 -18\n"), HasSubstr("their sum"));
  EXPECT_THAT(refusal("id,x,y,z\n1,0,0,-5\n2,100,0,-6\n3,0,100,-7\nWeighted,31,35,-6.1\n"),
              HasSubstr("not labelled as they are"));
  EXPECT_THAT(refusal(sides, "name;p\na;1.5\nb;2\nAll;3.5\nAvg;1.75\n"), HasSubstr("--skip-lines in:4-5"));
}

// Ten scattered points, each as `form` shows its number and its coordinates.
std::string ten_points(const std::string& form) {
  std::string rows;
  for (int at = 0; at < 10; ++at) {
    rows += fmt::format(fmt::runtime(form + '\n'), at,
                        fmt::format("{},{},{}", at * 100, at * at % 7 * 100, -5 - at));
  }
  return rows;
}

TEST_F(IgnoringText, ALabelOfAnotherFormIsAQuestionWhateverItsNumbers) {
  const std::string asked = "--take-lines in:12 or --skip-lines in:12";
  for (const char* form : {"S{},{}", "{},{}", "2024-01-02 10:0{},{}"}) {
    for (const std::string label : {"Centre", "Q1", ""}) {
      const std::string row = label + ",410,170,-7.7\n";
      EXPECT_THAT(refusal("id,x,y,z\n" + ten_points(form) + row), HasSubstr(asked)) << form << label;
      EXPECT_THAT(refusal("id,x,y,z\n" + row + ten_points(form)), HasSubstr("--skip-lines in:2")) << form;
    }
  }
  EXPECT_THAT(refusal("x,y,z,id\n" + ten_points("{1},S{0}") + "410,170,-7.7,Centre\n"), HasSubstr(asked));
  EXPECT_THAT(refusal(",x,y,z\n" + ten_points(",{1}") + "Centre,410,170,-7.7\n"), HasSubstr(asked));
  EXPECT_THAT(refusal("by,x,y,z\n" + ten_points("Ann,{1}") + ",410,170,-7.7\n"), HasSubstr(asked));
  EXPECT_THAT(refusal("by,x,y,z\n" + ten_points("Ann,{1}") + "\nCentre,410,170,-7.7\n"),
              HasSubstr("stands apart"));
  for (const std::string& file : {"id,x,y,z\nSt\u00A011,410,170,-7.7\n" + ten_points("St {},{}"),
                                  "x,y,z,temperature\n" + ten_points("{1},{0}.5") + "410,170,-7.7,\n",
                                  "time,x,y,z\n10:00:00,410,170,-7.7\n" + ten_points("10:00:0{}.25,{}"),
                                  "x,y,z,note\n" + ten_points("{1},") + "410,170,-7.7,end of line 2\n",
                                  "leg,x,y,z\nFirst,410,170,-7.7\n" + ten_points(",{1}")})
    EXPECT_EQ(refusal(file), "accepted") << file;
}

TEST_F(IgnoringText, ASummaryWithNoLabelIsFoundBeforeAnotherOrAfterAGap) {
  const std::string rows = ten_points("{1}");
  EXPECT_THAT(refusal(rows + "450,190,-9.5\n303,145,3\n"),
              HasSubstr("(their mean); give --take-lines in:11"));
  EXPECT_THAT(refusal(rows + ",,\n900,400,-5\n"), HasSubstr("(their maximum); give --take-lines in:12"));
  EXPECT_EQ(refusal(rows + "\n410,170,-7.7\n"), "accepted");
  EXPECT_EQ(refusal("x,y,z,bed\n0,0,-5,sand\n100,0,-5,mud\n0,100,-5,mud\n100,100,-5,sand\n"), "accepted");
}

TEST(Readers, AnUnlabelledStatisticOrARowOfColumnNumbersIsAQuestion) {
  std::string turned;
  std::string flat;
  for (int x = 0; x < 6; ++x) {
    for (int y = 0; y < 6; ++y) {
      turned += fmt::format("{},{},{}\n", 10 * x + y, 10 * y - x, -20 - x * y % 3);
      flat += fmt::format("{},{},-20\n", 100 * x, 100 * y + x % 2 * 50);
    }
  }
  EXPECT_EQ(refusal(turned), "accepted");
  EXPECT_EQ(refusal(flat), "accepted");
  EXPECT_THAT(refusal(turned + "55,50,-20\n"), HasSubstr("(their maximum); give --take-lines in:37"));
  EXPECT_THAT(refusal(turned + "0,-5,-22\n55,50,-20\n"), HasSubstr("--skip-lines in:37-38"));
  EXPECT_THAT(refusal(ten_points("{1}") + "450,150,-9.5\n"), HasSubstr("(their median)"));
  EXPECT_THAT(refusal("1,2,3\n" + turned), HasSubstr("the names of the columns; give --take-lines in:1"));
  EXPECT_EQ(refusal("x,y,z\n1,2,3\n" + ten_points("{1}")), "accepted");
}

TEST_F(IgnoringText, NoPointPassesForATitle) {
  const std::string rows = ten_points("{1}");
  for (const std::string top :
       {"410,170,-7.7,start,of,line\n", "410;170;-7.7;a;b;c\nx,y,z\n", "410m,170m,-7.7m\nx,y,z\n"})
    EXPECT_THAT(refusal(top + rows), HasSubstr("or a title; give --take-lines in:1")) << top;
  EXPECT_THAT(refusal("x,y,z\n410m,170m,-7.7m\n" + rows), HasSubstr("or a title; give --take-lines in:2"));
  EXPECT_EQ(triangles("Survey,2024,,\nid,x,y,z\n" + ten_points("S{},{}")), triangles(rows));
  EXPECT_EQ(triangles("Surveyed 2 May 2024 10:30, line 4\n" + rows), triangles(rows));
}

TEST(RightHandSides, ACountIsNoLoadAndARepeatedNumberIsNoLabel) {
  const auto read = [](const std::string& text) {
    read_right_hand_sides({"in", text}, read_mesh({"", ten_points("{1}")}, {}));
  };
  const auto table = [](std::string text, const std::string& form) {
    for (int row = 0; row < 10; ++row)
      text += fmt::format(fmt::runtime("\n" + form), row, row * row, row / 2);
    return text;
  };
  EXPECT_THAT(refusal(read, table("Station;p", "100{};{}.5")), HasSubstr("column 1 counts the rows"));
  EXPECT_THAT(refusal(read, table(R"("","X","p")", R"("{0}",{0},{1}.5)")),
              HasSubstr("column 2 counts the rows"));
  EXPECT_THAT(refusal(read, table("face;p", "{2};{1}.5")), HasSubstr("is named as labels are"));
  EXPECT_EQ(refusal(read, table("id;p;q", "100{0};{0}.5;{1}")), "accepted");
}

TEST_F(IgnoringText, RegularPointsAndEvenLoadsAreNoSummaries) {
  for (const char* text :
       {"n,x,y,z\nA,100,0,-3\nB,200,0,-3\nC,300,0,-3\n", "n,x,y,z\nA,0,0,0\nB,10,0,0\nC,20,0,0\nD,30,0,0\n"})
    EXPECT_NO_THROW(
        read_receivers({"in", text}, read_mesh({"", xyz}, {}), nullptr, {.columns = {"x", "y", "z"}}))
        << text;
  EXPECT_EQ(sides("1\n1\n1\n1\n"), (Values{1, 1}));
  EXPECT_EQ(sides("0\n3\n6\n9\n"), (Values{3, 5}));
  for (const char* file : {"0 0 -5\n100 0 -5\n0 100 -5\n100 100 -5\n",
                           "id,x,y,z\nS1,0,0,-5\nS2,100,0,-5\nS3,0,100,-5\nS4,100,100,-5\n",
                           "kind,x,y,z\nmean,0,0,-5\nmean,100,0,-5\nmean,0,100,-5\nmean,100,100,-5\n"})
    EXPECT_EQ(triangles(file).size(), 2) << file;
}

TEST_F(IgnoringText, ACommentThatCouldBeARowIsAQuestion) {
  const Triangles plain = triangles("0 0 -5\n100 0 -6\n0 100 -7\n");
  for (const std::string separator : {",", ";", "\t", " "}) {
    const auto saved = [&](const std::string& text) { return replace_all_copy(text, ",", separator); };
    const std::string file = saved("Name,x,y,z\n#1,0,0,-5\nb,100,0,-6\n%3,0,100,-7\n");
    EXPECT_THAT(refusal(file), HasSubstr("or a comment; give --take-lines in:2,4 or --skip-lines in:2,4"));
    EXPECT_EQ(triangles(file, {.answers = {.taken = {{2, 2}, {4, 4}}}}), plain);
    EXPECT_EQ(triangles(saved("Name,x,y,z\n#1,0,0,-5\n#2,100,0,-6\n#3,0,100,-7\n")), plain);
  }
  EXPECT_THAT(mesh_of("Bay\n# 5 5 5\n" + xyz + "# end").account,
              testing::Contains(HasSubstr("lines ignored as text: 1-2,9")));
}

TEST_F(IgnoringText, OtherColumnsMayHoldAnything) {
  const Triangles plain = triangles("0 0 -5\n100 0 -6\n0 100 -7\n");
  for (const std::string note : {"\"start; calm\"", "start; calm", "a\tb", "a|b", "\"two\nlines, 3\"",
                                 "6\" pipe", "", "?", "\"a \"\"b\"\", c\""})
    EXPECT_EQ(triangles("x,y,z,note\n0,0,-5," + note + "\n100,0,-6,ok\n0,100,-7,ok\n"), plain) << note;
  EXPECT_EQ(triangles("name\tx\ty\tz\nSt 1\t0\t0\t-5\nSt 2\t100\t0\t-6\nSt 3\t0\t100\t-7\n"), plain);
  EXPECT_EQ(triangles("0\t\t0\t\t-5\n100\t\t0\t\t-6\n0\t\t100\t\t-7\n"), plain);
  EXPECT_EQ(triangles("0;0;-5;;\n100;0;-6;1;\n0;100;-7;;2\n", {.columns = {"1", "2", "3"}}), plain);
  EXPECT_THAT(refusal("x,y,z,note\n0,0,-5,calm\n100,0,-6,\"\n0,100,-7,\"\n"), HasSubstr("line 3: a quote"));
}

TEST(Readers, TheWholeFileDecidesTheDecimalMark) {
  std::string rows;
  for (int row = 0; row < 30'000; ++row) rows += fmt::format("{};{};-5\n", row % 200 * 10, row / 200 * 10);
  EXPECT_THAT(refusal(rows + "7;7;-1,500\n"), HasSubstr("line 30001: \"7;7;-1,500\" has 2 readings"));
  EXPECT_EQ(read_mesh({"in", rows + "7;7;-1,5\n"}, {}).points.back()[2], -1.5);
  for (const char* file : {"0;0;-1.5\n1,000;0;-1\n0;2,000;-1\n", "0;0;-1,5\n1.000;0;-1\n0;2.000;-1\n",
                           "0;0;-1,5\n1 000;0;-1\n0;2 000;-1\n"})
    EXPECT_EQ(triangles(file), triangles("0 0 -1.5\n1000 0 -1\n0 2000 -1\n")) << file;
}

TEST(Readers, AnotherFormatIsNamedWithItsConverter) {
  for (const char* file :
       {"solid s\nfacet normal 0 0 1\nouter loop\nvertex 0 0 0\nvertex 1 0 0\nvertex 0 1 "
        "0\nendloop\nendfacet\n",
        "v 0 0 0\nv 1 0 0\nv 0 1 0\nf 1 2 3\n",
        "ply\nformat ascii 1.0\nend_header\n0 0 0\n1 0 0\n0 1 0\n3 0 1 2\n", "(1 \"meshio\")\n(2 3)\n"})
    EXPECT_THAT(refusal(file), HasSubstr("meshio convert -o gmsh in ")) << file;
  EXPECT_THAT(refusal("DSAA\n2 2\n0 1\n0 1\n1 4\n1 2\n3 4\n"), HasSubstr("Surfer grid"));
}

TEST(Readers, DegreesAreNeverTakenForMetres) {
  const std::string points = "10 60 -300\n10.02 60 -310\n10 60.01 -320\n";
  EXPECT_THAT(refusal(points), HasSubstr("line 1: x and y could be degrees or metres"));
  const Triangles projected = triangles(points, {degrees});
  EXPECT_NEAR(projected[0][2][0] - projected[0][1][0], 1112, 1);
  EXPECT_NEAR(projected[0][0][1] - projected[0][1][1], 1112, 1);
  EXPECT_EQ(triangles("lon lat z\n" + points), projected);
  EXPECT_EQ(triangles("# lat lon z\n60 10 -300\n60 10.02 -310\n60.01 10 -320\n"), projected);
  EXPECT_THAT(refusal("ncols 2\nnrows 2\nxllcorner 4\nyllcorner 50\ncellsize 0.004\n-30 -31\n-32 -33\n"),
              HasSubstr("could be degrees"));
  const auto in_km = [](const std::string& file) { triangles(file, {.height_units = *parse_unit("km")}); };
  EXPECT_THAT(refusal(in_km, "2 56 -0.13\n4 56 -0.2\n2 58 -0.15\n"), HasSubstr("could be degrees"));
  const auto in_cm = [](const std::string& file) { triangles(file, {.height_units = *parse_unit("cm")}); };
  EXPECT_THAT(refusal(in_cm, "2 56 -13000\n4 56 -20000\n2 58 -15000\n"), HasSubstr("could be degrees"));
}

TEST(Readers, DoubtfulFilesAreRefusedByCauseAndLine) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {xyz + "1000 0 -9\n", "line 7: duplicate point: line 5"},
      {xyz + "5 5\n", "line 7: \"5 5\" has 2 fields"},
      {xyz + "5 5 deep\n", "line 7: \"deep\" is not a plain number"},
      {"0 1O00 x\n" + xyz, "line 1: \"0 1O00 x\" could be a row of data or a title"},
      {"0;0;1\n1,000;0;1\n0;2,000;1\n",
       "for [1000; 0; 1] give --decimal in:point, or for [1; 0; 1] give --decimal in:comma"},
      {"0;0;1.5\n1,25;0;1\n0;2.5;1\n", "line 2: \"1,25\" is not a plain number with a decimal point"},
      {"0,1,2\n0,0,-5\n100,0,-6\n0,100,-7\n", "or the names of the columns; give --take-lines in:1"},
      {"0 0 1\n1000 0 1\n2000 0 1\n", "no triangles"},
      {"", "the file is empty"},
      {xyz + "#VALUE! 5 5\n", "line 7: \"#VALUE!\" is not a plain number"},
      {"x,y,depth_ft\n0,0,9\n", "line 1: the column \"depth_ft\" is not in metres"},
      {std::string("\xFF\xFE"
                   "0\0 \0",
                   6),
       "UTF-16"},
      {grid_header + "1 2 3\n", "line 6: the file ends after 3 of 3 by 2"},
      {grid_header + "1 2 3\n4 5\n", "line 7: this row has 2 heights"},
      {grid_header + "1 2\n3 4\n5 6\n", "line 6: this row has 2 heights; are ncols and nrows swapped"},
      {grid + "1 2 3\n", "line 8: more than"},
      {replace_first_copy(grid, "cellsize 1000\n", ""), "no cellsize"},
      {replace_first_copy(grid, "nrows 2", "nrows 90000000"), "limit of 8388608"},
      {replace_first_copy(gmsh2, "3 1 1 0", "3 2 0 0"), "line 14: triangle 1 has zero area"},
      {replace_first_copy(replace_first_copy(gmsh2, "7 0 1 0.5", "7 1 0 0"), "1 3 7", "3 1 7"),
       "line 15: triangle 2 duplicates triangle 1"},
      {replace_first_copy(gmsh2, "1 3 7", "1 3 8"), "line 15: a triangle uses node 8"},
      {replace_first_copy(gmsh2, "$Nodes\n4", "$Nodes\n5"), "line 10: \"$EndNodes\" comes too early"},
      {replace_first_copy(gmsh2, "$Elements\n3", "$Elements\n2"), "line 15: \"$Elements\" does not end"},
      {replace_first_copy(gmsh2, "$Nodes\n4", "$Nodes\n99999999999"),
       "line 5: the mesh has 99999999999 nodes"},
      {replace_first_copy(gmsh4, "4.1", "4"), "line 2: Gmsh format 4 is not supported"},
  };
  for (const auto& [file, message] : cases) EXPECT_THAT(refusal(file), HasSubstr(message)) << file;
}

// The soundings of `xyz` under a header, with the columns in `order` and x, y and z multiplied by `scales`.
std::string soundings(std::string header, const std::string& separator, Point scales = {1, 1, 1},
                      std::array<int, 3> order = {0, 1, 2}) {
  for (const Point& point : read_mesh({"", xyz}, {}).points) {
    for (const int axis : order)
      header += fmt::format("{}{}", axis == order[0] ? "\n" : separator, point[axis] * scales[axis]);
  }
  return header;
}

testing::AssertionResult is_the_bay(const std::string& text, const Reading& reading = {}) {
  const std::vector<Point> found = mesh_of(text, reading).points;
  const std::vector<Point> expected = read_mesh({"", xyz}, {}).points;
  const auto close = [](const Point& a, const Point& b) {
    return std::hypot(a[0] - b[0], a[1] - b[1], a[2] - b[2]) < 1e-6;
  };
  if (std::ranges::equal(found, expected, close)) return testing::AssertionSuccess();
  return testing::AssertionFailure() << text << "\ngave " << testing::PrintToString(found);
}

constexpr double foot = 1 / 0.3048;
constexpr double us_foot = 3937.0 / 1200;

TEST_F(IgnoringText, AHeaderIsFoundInEveryLayout) {
  for (const std::string separator : {" ", "\t", ",", ";"}) {
    for (const char* header :
         {"Northing (m)  Easting (m)  Elevation (m)", "North [m] East [m] Height [m above MSL]", "y,x,z",
          "N,E,Z", "Northing m Easting m Height m", "# Hochwert Rechtswert z", "y\tx\tz", "# Y X Z",
          "# y_utm; x_utm; z\n# written by hand", "northing,easting,altitude\nm,m,m", "Y X Z\n(m) (m) (m)",
          "Bay survey\nUTM Northing  UTM Easting  Bed level z\n-----------",
          "\"POINT_Y\",\"POINT_X\",\"POINT_Z\"", "y x z\n# 5 5 5"}) {
      EXPECT_TRUE(is_the_bay(soundings(header, separator, {1, 1, 1}, {1, 0, 2})));
    }
  }
  for (const char* header : {"V1,V2,V3", "X1,X2,X3", "field_1,field_2,field_3"})
    EXPECT_TRUE(is_the_bay(soundings(header, ",")));
  EXPECT_EQ(triangles("\"y\" \"x\" \"z\"\n\"1\" 0 0 -5\n\"2\" 0 100 -6\n\"3\" 100 0 -7\n"),
            triangles("0 0 -5\n100 0 -6\n0 100 -7\n"));
  EXPECT_EQ(triangles(",0,1,2\n0,0,0,-5\n1,100,0,-6\n2,0,100,-7\n"),
            triangles("0 0 -5\n100 0 -6\n0 100 -7\n"));
}

TEST(Readers, UnitsAndSignsAreApplied) {
  EXPECT_TRUE(is_the_bay(
      soundings("Easting (ftUS),Northing (ftUS),Elevation (ftUS)", ",", {us_foot, us_foot, us_foot})));
  EXPECT_TRUE(is_the_bay(
      soundings("X (US survey feet),Y (US survey feet),Depth (feet)", ",", {us_foot, us_foot, -foot})));
  EXPECT_TRUE(is_the_bay(soundings("x_km y_km depthFathoms", " ", {1e-3, 1e-3, -1 / 1.8288})));
  EXPECT_TRUE(is_the_bay(soundings("x y z\n(m) (m) (ft)", " ", {1, 1, foot})));
  EXPECT_TRUE(is_the_bay(soundings("x;y;z\nm;m;cm", ";", {1, 1, 100})));
  for (const char* name :
       {"depth", "Water depth (m below LAT)", "z (positive down)", "SOUNDING", "bathymetry"})
    EXPECT_TRUE(is_the_bay(soundings(std::string("x,y,") + name, ",", {1, 1, -1})));
  EXPECT_TRUE(is_the_bay(soundings("x,y,depth", ",")));
  EXPECT_TRUE(is_the_bay(soundings("Glubina,Rechts,Hoch", ",", {foot, foot, -1}, {2, 0, 1}),
                         {*parse_unit("feet"), metres, Vertical::depth, {"rechts", "3", "Glubina"}}));
}

TEST(Readers, WhatIsNotUnderstoodIsQuoted) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {soundings("x,y,-z", ","), "in the column \"-z\" is not understood"},
      {soundings("x,y,depth*10", ","), "in the column \"depth*10\" is not understood"},
      {soundings("x,y,z (100 m)", ","), "in the column \"z (100 m)\" is not understood"},
      {soundings("X',Y',Z'", ","), "in the column \"X'\" is not understood"},
      {soundings("x,y,z (Faden)", ","), "\"faden\" in the column \"z (Faden)\" is not understood"},
      {soundings("x,y,z\nm,m,chains", ","), "\"chains\" in the column"},
      {soundings("x,y,Glubina", ","), "\"Glubina\" is z"},
      {soundings("Breite Laenge Glubina", " "), "\"Breite\", \"Laenge\", \"Glubina\" is x"},
      {soundings("x (ft),y (m),z (m)", ","), "\"y (m)\" contradicts"},
      {soundings("x (ft),y (ft),z", ","), "--height-units"},
      {"x,y,depth\n0,0,5\n100,0,-6\n0,100,-7\n", "1 values are positive and 2 negative"},
      {soundings("x y z", " ", {1, 1, 10'000}), "beyond any seafloor"},
  };
  for (const auto& [file, message] : cases) EXPECT_THAT(refusal(file), HasSubstr(message)) << file;
}

TEST_F(IgnoringText, InchesAreNotTakenForMetres) {
  for (const std::string header : {"x (in),y (in),z (in)", "x_in,y_in,z_in", "x,y,Depth (in below MSL)",
                                   "x,y,z\nm,m,in", "x,y,z ('')", "x,y,\"z (\"\")\""})
    EXPECT_THAT(refusal(soundings(header, ",")), HasSubstr("is not understood, and may be a unit")) << header;
  for (const std::string header :
       {"x in m,y_in_metres,z (in m)", "Easting in UTM,Northing in UTM,z in NAVD88",
        "# heights in\n# metres\nx,y,z"})
    EXPECT_TRUE(is_the_bay(soundings(header, ",")));
  EXPECT_THAT(refusal(sides, "x_in,y_in,p\n1,2,3\n3,4,5\n"), HasSubstr("--rhs-columns"));
}

TEST(Readers, AMinusBesideADirectionIsASign) {
  for (const std::string name : {"Z (- down)", "z [m; - below MSL]", "z (m -down)", "z: - downwards"})
    EXPECT_TRUE(is_the_bay(soundings("x,y," + name, ",")));
  for (const std::string name : {"Z (- up)", "Z (+ down)", "z-down", "Depth (m - below datum)"})
    EXPECT_TRUE(is_the_bay(soundings("x,y," + name, ",", {1, 1, -1})));
  for (const std::string name : {"Z - down", "z (down -)", "z (up = -)"})
    EXPECT_THAT(refusal(soundings("x,y," + name, ",")), HasSubstr('"' + name + "\" is not understood"));
}

TEST(Readers, ALevelInAHeaderGivesTheSign) {
  for (const std::string name : {"Elevation (m below MSL)", "Height below datum (m)", "z_below_cd"})
    EXPECT_TRUE(is_the_bay(soundings("x,y," + name, ",", {1, 1, -1})));
  for (const std::string name : {"z (m above seabed)", "z (0.5 m)", "depth in 2 m", "z (m/100)", "z up down"})
    EXPECT_THAT(refusal(soundings("x,y," + name, ",")), HasSubstr('"' + name + "\" is not understood"));
}

TEST(Readers, ReceiversKeepTheirOwnSignAndUnit) {
  const Mesh bay = read_mesh({"", soundings("x_ft,y_ft,depth_ft", ",", {foot, foot, -foot})}, {});
  const auto read = [&](const std::string& text) { return read_receivers({"", text}, bay); };
  std::string account;
  EXPECT_EQ(read_receivers({"at", "x (m),y (m),z (m above sea level)\n5,6,-7\n"}, bay, &account)[0],
            (Point{5, 6, -7}));
  EXPECT_THAT(account, HasSubstr("heights (positive up) in metres"));
  for (const std::string remark :
       {"z positive up", "Hydrophones, in metres", "Heights of the hydrophones", "nodata 7"})
    EXPECT_THAT(refusal(read, "# " + remark + "\nx,y,z\n5,6,7\n"), HasSubstr('"' + remark + '"'));
  EXPECT_THAT(refusal(read, "0,1,2\n500,600,7\n501,600,7\n502,600,7\n"),
              HasSubstr("or the names of the columns"));
  EXPECT_EQ(read("x,y,z\n0,1,2\n500,600,7\n501,600,7\n502,600,7\n").size(), 4);
}

TEST(Readers, AHeightFarFromAllOthersIsNoPit) {
  const Triangles holed = triangles(replace_first_copy(xyz, "-7", "NaN"));
  for (const std::string& clean : {xyz, grid}) {
    for (const char* marker : {"-9999", "1.70141e38", "-88888", "null"})
      EXPECT_EQ(triangles(replace_first_copy(clean, "-7", marker)), holed) << marker;
    for (const char* marker : {"-9999.9", "-999.25", "-99", "999.999"}) {
      const std::string marked = replace_first_copy(clean, "-7", marker);
      EXPECT_THAT(refusal(marked), HasSubstr(std::string("give --no-data ") + marker));
      EXPECT_EQ(triangles(marked, {.no_data = {*parse_number(marker)}}), holed) << marker;
    }
    const std::string pit = replace_first_copy(clean, "-7", "-7777");
    EXPECT_THAT(refusal(pit), HasSubstr("give --no-data -7777"));
    EXPECT_EQ(triangles(pit, {.no_data = {-7777}}), holed);
    EXPECT_EQ(triangles(pit, {.no_data = {NAN}}).size(), 4);
  }
  EXPECT_EQ(triangles("NODATA_value *\n" + replace_first_copy(grid, "-7", "*")), holed);
  EXPECT_EQ(triangles("0 0 -950\n900 0 -999.25\n0 900 -1040\n900 900 -990\n").size(), 2);
}

TEST(Readers, NamingOneMarkerLosesNoOther) {
  const auto with = [](const std::string& text, const char* first, const char* second) {
    return replace_first_copy(replace_first_copy(text, "-5.5", first), "-8", second);
  };
  EXPECT_EQ(triangles(with(xyz, "-9999", "0"), {.no_data = {0}}), triangles(with(xyz, "NaN", "NaN")));
  const Triangles holed = triangles(with(grid, "NaN", "NaN"));
  const std::string stated = "NODATA_value -1\n" + with(grid, "-1", "-7777");
  EXPECT_THAT(refusal(stated), HasSubstr("or --no-data -1 if it is real"));
  EXPECT_EQ(triangles(stated, {.no_data = {-7777}}), holed);
  EXPECT_EQ(triangles(stated, {.no_data = {NAN}}).size(), 4);
  EXPECT_EQ(triangles("NODATA_value -9999\n" + with(grid, "-9999", "-7777"), {.no_data = {NAN}}),
            triangles(with(grid, "NaN", "-7777"), {.no_data = {NAN}}));
  const std::string two = with(grid, "999", "-7777");
  EXPECT_THAT(refusal(two), HasSubstr("give --no-data -7777 --no-data 999, or --no-data none if it is real"));
  EXPECT_EQ(triangles(two, {.no_data = {-7777, 999}}), holed);
}

TEST(Readers, ReceiversInAnotherOrderOrSystemAreRefused) {
  const auto refused = [](const std::string& surface, const std::string& points) {
    return refusal(
        [&](const std::string& text) {
          read_receivers({"", text}, read_mesh({"", surface}, {}));
        },
        points);
  };
  const std::string bay = "lat lon z\n8 5 -30\n8 5.02 -31\n8.01 5 -32\n";
  EXPECT_THAT(refused(bay, "8 5.01 -9\n"), HasSubstr("if y comes before x"));
  EXPECT_EQ(refused(bay, "5.01 8 -9\n"), "accepted");
  EXPECT_THAT(refused(bay, "lon lat z\n60 8 -9\n"), HasSubstr("over 10 degrees from the surface"));
  const std::string projected = "x y z\n500000 6000000 -30\n500900 6000000 -31\n500000 6000900 -32\n";
  EXPECT_THAT(refused(projected, "6000400 500400 -9\n"), HasSubstr("if y comes before x"));
  EXPECT_THAT(refused(projected, "5 54 -9\n"), HasSubstr("could be degrees"));
  EXPECT_EQ(refused(projected, "700000 6000400 -9\n"), "accepted");
  EXPECT_THAT(refusal(soundings("x,y,Depth (-m)", ",")), HasSubstr("is not understood"));
}

TEST(Readers, ADecimalMayStartWithItsComma) {
  EXPECT_EQ(
      triangles(replace_first_copy(replace_all_copy(grid, ".", ","), "cellsize 1000", "cellsize  ,1E+04")),
      triangles(grid));
  EXPECT_EQ(triangles(replace_all_copy(grid, " ", " ,")), triangles(grid));
  EXPECT_EQ(triangles("0 0 ,5\n100 0 -,5\n0 100 1,25\n"), triangles("0 0 .5\n100 0 -.5\n0 100 1.25\n"));
}

TEST(Readers, LongitudesMayWrap) {
  const auto across = [](const char* west, const char* east) {
    return read_mesh({"", fmt::format("lon lat z\n{0} 5 -30\n{1} 5 -31\n{0} 5.25 -32\n", west, east)}, {})
        .points;
  };
  EXPECT_EQ(across("179.75", "-179.75"), across("9.75", "10.25"));
  EXPECT_EQ(across("359.75", "0.25"), across("9.75", "10.25"));
  EXPECT_THAT(refusal("179.9 5 -30\n-179.9 5 -31\n179.9 5.2 -32\n"), HasSubstr("could be degrees"));
}

TEST(Readers, ARoundedGridOnAnyHeadingKeepsItsCells) {
  for (int heading = 0; heading < 180; heading += 5) {
    const double sine = std::sin(heading * std::numbers::pi / 180);
    const double cosine = std::cos(heading * std::numbers::pi / 180);
    std::string text;
    for (int row = 0; row < 9; ++row) {
      for (int column = 0; column < 12; ++column)
        text += fmt::format("{:.2f} {:.2f} -20\n", 412000 + 2 * (column * cosine - row * sine),
                            5310000 + 2 * (column * sine + row * cosine));
    }
    EXPECT_EQ(triangles(text).size(), 2 * 8 * 11) << heading;
  }
}

TEST(Readers, GmshFacesCountOnceAndQuadranglesSplit) {
  const Triangles square = triangles(gmsh2);
  const std::string four = replace_first_copy(gmsh2, "$Elements\n3", "$Elements\n4");
  EXPECT_EQ(triangles(replace_first_copy(four, "$EndElements", "4 2 2 5 1 3 1 2\n$EndElements")), square);
  EXPECT_EQ(triangles(replace_first_copy(four, "$EndElements", "4 2 5 0 9 2 1 2 2 3 7\n$EndElements")),
            square);
  const std::string parted = replace_all_copy(four, " 2 2 0 1 ", " 2 4 0 1 1 3 ");
  EXPECT_EQ(triangles(replace_first_copy(parted, "$EndElements", "4 2 2 0 9 2 3 7\n$EndElements")), square);
  const std::string quadrangle =
      gmsh2.substr(0, gmsh2.find("$Elements")) + "$Elements\n1\n1 3 2 0 1 1 2 3 7\n$EndElements\n";
  EXPECT_EQ(triangles(replace_first_copy(quadrangle, "0.5", "0")),
            triangles(replace_first_copy(gmsh2, "0.5", "0")));
  // A dart has only one diagonal inside it.
  EXPECT_EQ(triangles(replace_first_copy(quadrangle, "7 0 1 0.5", "7 0.8 0.2 0"))[0][2],
            (Point{0.8, 0.2, 0}));
  EXPECT_EQ(triangles("$MeshFormat\n2.2 0 8\n$EndMeshFormat\n$ParametricNodes\n4\n1 0 0 0 0 1\n2 1 0 0 1 1 "
                      "0.5\n3 1 1 0 2 1 9 9\n"
                      "7 0 1 0.5 3 1\n$EndParametricNodes\n" +
                      gmsh2.substr(gmsh2.find("$Elements"))),
            square);
  const std::string walled =
      replace_first_copy(replace_first_copy(gmsh4, "$Nodes",
                                            "$PartitionedEntities\n2\n0\n0 0 1 0\n8 3 1 2 1 2 0 0 0 1 1 1 0 "
                                            "0\n$EndPartitionedEntities\n$Nodes"),
                         "$Elements\n2 3 1 3\n", "$Elements\n3 4 1 4\n2 8 2 1\n4 2 3 7\n");
  EXPECT_EQ(triangles(walled), square);
}

TEST(Readers, TheAccountSaysWhatWasRead) {
  const std::string text = replace_first_copy(
      soundings("N (m) northing,easting,depth", ",", {1, 1, -1}, {1, 0, 2}), ",7", ",9999");
  EXPECT_THAT(
      read_mesh({"in", text}, {}).account,
      testing::IsSupersetOf({HasSubstr("x from column 2 \"easting\""), HasSubstr("markers: 9999"),
                             HasSubstr("depths (positive down) in metres"), HasSubstr("1 for no data"),
                             HasSubstr("3 cells, 2000 m by 1000 m, from z = -10 m to -5.5 m")}));
}

TEST(Readers, ReceiversFollowTheSurface) {
  const Mesh bay = read_mesh({"", "lon lat depth_ft\n10 60 300\n10.02 60 310\n10 60.01 320\n"}, {});
  EXPECT_EQ(read_receivers({"", "10.02 60 310\n"}, bay), std::vector{bay.points[1]});
  EXPECT_EQ(read_receivers({"", "lat,lon,elevation (m)\n60,10.02,-5\n"}, bay)[0],
            (Point{bay.points[1][0], bay.points[1][1], -5}));
  EXPECT_THROW(read_receivers({"", "412000 5310000 -5\n"}, bay), InputError);
}

TEST_F(IgnoringText, PartsArePairedAndLabelsSkipped) {
  for (const char* header : {"Re(p),Im(p)", "p_real,p_imag", "Real part,Imaginary part", "pRe,pIm", "p.r,p.i",
                             "# re im", "p,Im p", "Realteil;Imaginaerteil"})
    EXPECT_EQ(listed(std::string(header) + "\n1,2\n3,4\n"), (Values{{1, 2}, {3, 4}})) << header;
  EXPECT_EQ(listed("Im,Re\n1,2\n3,4\n"), (Values{{2, 1}, {4, 3}}));
  EXPECT_EQ(listed("re1,re2,im1,im2\n1,2,3,4\n5,6,7,8\n"), (Values{{1, 3}, {5, 7}, {2, 4}, {6, 8}}));
  for (const char* text :
       {"\"x\"\n\"1\" 7\n\"2\" 8\n", "\"\",\"x\"\n\"1\",7\n\"2\",8\n", ",0\n0,7\n1,8\n", "0\n7\n8\n",
        "Cell ID\tp (Pa)\n5\t7\n6\t8\n", "label,p\na,7\nb,8\n", "Unnamed: 0,0\n0,7\n1,8\n", "x\n1 7\n2 8\n",
        ",0,\n0,7,\n1,8,\n", "p,remark\n7.0,checked\n8,fine\n"})
    EXPECT_EQ(listed(text), (Values{7, 8})) << text;
  EXPECT_EQ(listed(",0,1\n0,7,5\n1,8,6\n"), (Values{7, 8, 5, 6}));
  EXPECT_EQ(
      read_right_hand_sides({"", "0,1,2\n1,3,4\n"}, read_gmsh({"", gmsh2}), {"skip", "re", "im"}).values,
      (Values{{1, 2}, {3, 4}}));
  EXPECT_THAT(refusal(listed, "0 7.5\n1 8\n2 9\n3 5\n"), HasSubstr("column 1 counts the rows"));
  EXPECT_THAT(refusal(listed, "amplitude,phase\n1,2\n3,4\n"),
              HasSubstr("\"phase\" is no real or imaginary part"));
  for (const std::string header : {"mag,ph", "amplitude,phi", "abs,theta"})
    EXPECT_THAT(refusal(listed, header + "\n1,2\n3,4\n"), HasSubstr("is no real or imaginary part"));
  EXPECT_EQ(listed("elementTag,phi\n11,7\n12,8\n"), (Values{7, 8}));
  EXPECT_THAT(refusal(listed, "cell,f\n2,7\n1,8\n"),
              HasSubstr("line 3: the column \"cell\" is out of order"));
  EXPECT_THAT(refusal(listed, "x,y,p\n1,2,3\n3,4,5\n"), HasSubstr("--rhs-columns"));
  EXPECT_THAT(refusal(listed, "imag\n1\n3\n"), HasSubstr("no column is its real part"));
}

TEST_F(IgnoringText, LabelsThatHoldTheRowsNumbersMustBeInOrder) {
  for (const std::string header : {"cell,f", "station,f", ",f"}) {
    EXPECT_THAT(refusal(listed, header + "\ncell_2,7\ncell_1,8\n"), HasSubstr("order")) << header;
    EXPECT_EQ(listed(header + "\ncell_1,7\ncell_2,8\n"), (Values{7, 8}));
    EXPECT_THAT(refusal(listed, header + "\nc2_50Hz,7\nc1_50Hz,8\n"), HasSubstr("order")) << header;
    EXPECT_EQ(listed(header + "\nS204,7\nS17,8\n"), (Values{7, 8}));
  }
}

TEST(RightHandSides, TwoOfALetteredSeriesAreNotTakenForParts) {
  EXPECT_THAT(refusal(listed, "shot_A,shot_I,shot_R\n5,6,7\n2,4,8\n"), HasSubstr("like \"shot_A\""));
  EXPECT_EQ(listed("p_r,p_i,q_r,q_i\n5,6,7,1\n2,4,8,3\n"), (Values{{5, 6}, {2, 4}, {7, 1}, {8, 3}}));
}

TEST_F(IgnoringText, AColumnOfNumbersInAnotherSpellingIsNoRemark) {
  for (const char* cell : {"(0.25)", "-0.25 Pa", "\"(1,-2.5)\"", "-0.25 + 2.0im", "np.float64(2)", "+.5 Pa",
                           "p=3", "array([3])", "Decimal('3')", "EUR 2.50"}) {
    EXPECT_THAT(refusal(sides, fmt::format("p,q\n7,{0}\n8,{0}\n", cell)), HasSubstr("line 2")) << cell;
  }
  EXPECT_EQ(sides("p,q\n7.0,station 4\n8,c7\n"), (Values{7, 8}));
  EXPECT_EQ(sides("p,q\n7.0,−3\n8,−4\n"), (Values{7, 8, -3, -4}));
}

TEST_F(IgnoringText, ANameThatMayMeanTwoThingsIsRefused) {
  for (const std::string header : {"real,img", "p_real,p_i", "re,j"})
    EXPECT_THAT(refusal(listed, header + "\n1,2\n3,4\n"), HasSubstr("may or may not be its imaginary part"));
  for (const char* text : {"# x y z f\n1 2 3 4\n5 6 7 8\n", "# mag phi\n3 2\n5 4\n"})
    EXPECT_THAT(refusal(listed, text), HasSubstr("is no real or imaginary part")) << text;
  for (const char* text :
       {"plane,point\n1,2+1j\n3,4+1j\n", "plane,point\n1,0.25\n3,0.5\n", "plane,point\n1,5\n3,5\n"})
    EXPECT_THAT(refusal(listed, text), HasSubstr("\"point\" is named as labels are")) << text;
  EXPECT_EQ(listed("baseline,imaging\n1,2\n3,4\n"), (Values{1, 3, 2, 4}));
  EXPECT_EQ(listed("re,remark\n7,fine\n8,good\n"), (Values{7, 8}));
  EXPECT_EQ(listed("re1,re2\n1,2\n3,4\n"), (Values{1, 3, 2, 4}));
}

TEST(RightHandSides, OneNumberIsNotCutIntoColumns) {
  for (const char* text :
       {"Potential, V\n30,12\n31,50\n", "p\n3 012.50\n-4 100.25\n", "3,012.50\n4,100.25\n",
        "p\n3.012,50\n4.100,25\n", "3 012,5\n4 100,25\n", "1,003,012\n2,004,100\n", "p\n1.5 -2i\n3 +0.5j\n"})
    EXPECT_THAT(refusal(sides, text), HasSubstr(" readings: for ")) << text;
  EXPECT_EQ(sides("3 101.5\n4 99.5\n"), (Values{3, 4, 101.5, 99.5}));
  EXPECT_EQ(sides("a, b\n1, 2\n3, 4\n"), (Values{1, 3, 2, 4}));
}

TEST_F(IgnoringText, NoNameSettlesWhetherANumberIsCut) {
  for (const char* text : {"Potential,V\n30,12\n31,5\n", "Sound pressure\n3 012.50\n4 100.25\n",
                           "re,im\n1,2\n3,4\n", "a b\n3 101.5\n4 102.5\n"})
    EXPECT_THAT(refusal(sides, text), HasSubstr("has 2 readings")) << text;
  const std::string loads = "Pressure,Pa\n4,500.25\n2,750.5\n";
  EXPECT_THAT(refusal(sides, loads),
              HasSubstr("line 2: \"4,500.25\" has 2 readings: for [4500.25] give --separator in:none, "
                        "or for [4; 500.25] give --separator in:comma"));
  const Mesh mesh = read_gmsh({"", gmsh2});
  EXPECT_EQ(read_right_hand_sides({"in", loads}, mesh, {}, {.dialect = {no_separator}}).values,
            (Values{4500.25, 2750.5}));
  EXPECT_EQ(read_right_hand_sides({"in", loads}, mesh, {"re"}).values, (Values{4500.25, 2750.5}));
  EXPECT_EQ(listed(loads), (Values{4, 2, 500.25, 750.5}));
  for (const char* text :
       {",0\n0,7\n1,8\n", "\"\",\"x\"\n1,7\n2,8\n", "p,q\n7,a\n8,b\n", "n;p\na;7,0\nb;8,0\n"})
    EXPECT_EQ(sides(text), (Values{7, 8})) << text;
  EXPECT_EQ(sides("0 100\n5 100\n"), (Values{0, 5, 100, 100}));
}

TEST(RightHandSides, NumberedRowsMustFollowAMeshWhoseTagsAreOutOfOrder) {
  const Mesh mesh = read_gmsh({"",
                               "$MeshFormat\n2.2 0 8\n$EndMeshFormat\n$Nodes\n4\n3 0 0 0\n1 1 0 0\n4 1 1 0\n"
                               "2 0 1 0\n$EndNodes\n$Elements\n3\n5 1 2 0 1 3 1\n9 2 2 0 1 3 1 4\n"
                               "8 2 2 0 1 3 4 2\n$EndElements\n"});
  const auto read = [&](const std::string& text) {
    return read_right_hand_sides({"in", text}, mesh, {}, commas_if_any(text)).values;
  };
  for (const char* text : {"node,f\n1,6\n2,0\n3,3\n4,9\n", ",f\n1,6\n2,0\n3,3\n4,9\n",
                           "element,f\n8,4\n9,6\n", "index,f\n8,4\n9,6\n", "element,f\n2,4\n1,6\n"})
    EXPECT_THAT(refusal(read, text), HasSubstr("rows are taken in the order of")) << text;
  for (const char* text : {"node,f\n3,3\n1,6\n4,9\n2,0\n", "element,f\n9,6\n8,4\n", "cell,f\n1,6\n2,4\n",
                           "node,f\n0,3\n1,6\n2,9\n3,0\n", "index,f\n1,3\n2,6\n3,9\n4,0\n"})
    EXPECT_EQ(read(text), (Values{6, 4})) << text;
  EXPECT_THAT(refusal(sides, "nid,f\n1,6.5\n2,0\n3,3\n7,9\n"), HasSubstr("column 1 has the mesh's tags"));
}

TEST(RightHandSides, RowsOfNodesAreNotTakenForAsManyCells) {
  const Mesh tetrahedron{{{0, 0, 0}, {1, 0, 0}, {0, 1, 0}, {0, 0, 1}}, {0, 1, 2, 0, 1, 3, 0, 2, 3, 1, 2, 3}};
  const auto read = [&](const std::string& header) {
    return read_right_hand_sides({"in", header + "\n1,3\n2,6\n3,9\n4,0\n"}, tetrahedron, {},
                                 {.dialect = {','}})
        .values;
  };
  EXPECT_THAT(refusal(read, "Node ID,f"), HasSubstr("as many cells as points"));
  EXPECT_EQ(read("cell,f"), (Values{3, 6, 9, 0}));
}

TEST(RightHandSides, RolesThatChangeNothingMayComeWithAnArray) {
  const std::string array = npy_header(false, std::array<std::size_t, 1>{2}) + std::string(16, '\0');
  EXPECT_EQ(read_right_hand_sides({"in", array}, read_gmsh({"", gmsh2}), {"re"}).values, (Values{0, 0}));
}

TEST(RightHandSides, RolesAreNotDroppedForAnArray) {
  const auto in_parts = [](const std::string& text) {
    read_right_hand_sides({"in", text}, read_gmsh({"", gmsh2}), {"re", "im"});
  };
  EXPECT_THAT(refusal(in_parts, npy_header(false, std::array<std::size_t, 2>{2, 2}) + std::string(32, '\0')),
              HasSubstr("--rhs-columns is for a CSV file"));
}

TEST_F(IgnoringText, TablesGiveColumns) {
  EXPECT_EQ(sides("1.5\n2\n"), (Values{1.5, 2}));
  EXPECT_EQ(sides("Potentials\r\na;b\r\n1,5;3\r\n2;4\r\n"), (Values{1.5, 2, 3, 4}));
  EXPECT_EQ(sides(",volts\n0,7\n1,8\n"), (Values{7, 8}));
  EXPECT_EQ(listed("re,im\n1,2\n3,4\n"), (Values{{1, 2}, {3, 4}}));
  EXPECT_EQ(sides(" (1e+00+2e-01j)\n3-4i\n"), (Values{{1, 0.2}, {3, -4}}));
  EXPECT_EQ(sides("3\n6\n9\n0\n"), (Values{6, 4}));
}

TEST(RightHandSides, WrongOnesAreRefused) {
  EXPECT_THAT(refusal(sides, "1\n2\n3\n"),
              HasSubstr("wrong length: 3 rows, but the surface has 2 cells and 4 points"));
  EXPECT_THAT(refusal(sides, "1.5,2.5\n"), HasSubstr("transpose"));
  EXPECT_THAT(refusal(sides, "1\nnan\n"), HasSubstr("line 2: column 1 is empty or not finite"));
  EXPECT_THAT(refusal(sides, "1,5\n2,25\n"), HasSubstr("line 1: \"1,5\" has 2 readings"));
  const std::string header = npy_header(false, std::array<std::size_t, 1>{2});
  EXPECT_EQ(sides(header + std::string(16, '\0')), (Values{0, 0}));
  EXPECT_THAT(refusal(sides, header + std::string(15, '\0')), HasSubstr("promises 16 bytes"));
  EXPECT_THAT(refusal(sides, replace_first_copy(header, "<f8", "|O8")), HasSubstr("plain numbers"));
}

TEST(Output, AFileOverTheLimitIsCutIntoPartsThatJoin) {
  using testing::ElementsAre;
  using testing::FieldsAre;
  EXPECT_THAT(cut_file("a", 2, 8, 10), ElementsAre(FieldsAre("a", 0, 8)));
  EXPECT_THAT(cut_file("a", 2, 9, 10), ElementsAre(FieldsAre("a.1of2", 0, 8), FieldsAre("a.2of2", 8, 1)));
  EXPECT_THAT(cut_file("a", 2, 16, 10), ElementsAre(FieldsAre("a.1of2", 0, 8), FieldsAre("a.2of2", 8, 8)));
}

}  // namespace
}  // namespace bem
