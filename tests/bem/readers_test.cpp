// Files as people save them give the same surface as clean ones, and doubtful files are refused by cause and
// line.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/algorithm/string.hpp>

#include "bem/input/read_mesh.hpp"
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

Triangles triangles(const std::string& text, Units units = Units::unstated) {
  const Mesh mesh = read_mesh({"in", text}, units);
  Triangles result;
  for (std::size_t cell = 0; cell < mesh.cells(); ++cell) {
    result.push_back({mesh.corner(cell, 0), mesh.corner(cell, 1), mesh.corner(cell, 2)});
  }
  return result;
}

// Right-hand sides for a mesh of two triangles and four points.
Values sides(const std::string& text) {
  return read_right_hand_sides({"in", text}, read_gmsh({"", gmsh2})).values;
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
          replace_all_copy(clean, " ", "   "), boost::to_upper_copy(clean), boost::trim_right_copy(clean),
          "Survey of the bay, 2026\n\n" + clean, "# exported\n" + clean}) {
      EXPECT_EQ(triangles(saved), triangles(clean)) << saved;
    }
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

TEST(Readers, AHeaderChoosesTheColumns) {
  const std::string named =
      "Leg 4\n,\"Depth (m)\",Ship,Northing,Easting\n0,-5,\"Ada, II\",0,0\n1,-6,Bo,0,10\n2,-7,Bo,10,0\n";
  EXPECT_EQ(triangles(named), triangles("0 0 -5\n10 0 -6\n0 10 -7\n", Units::metres));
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

TEST(Readers, DegreesAreNeverTakenForMetres) {
  const std::string points = "10 60 -300\n10.02 60 -310\n10 60.01 -320\n";
  EXPECT_THAT(refusal(points), HasSubstr("line 1: x and y could be degrees or metres"));
  const Triangles projected = triangles(points, Units::degrees);
  EXPECT_NEAR(projected[0][2][0] - projected[0][1][0], 1112, 1);
  EXPECT_NEAR(projected[0][0][1] - projected[0][1][1], 1112, 1);
  EXPECT_EQ(triangles("lon lat z\n" + points), projected);
  EXPECT_EQ(triangles("# lat lon z\n60 10 -300\n60 10.02 -310\n60.01 10 -320\n"), projected);
  EXPECT_THAT(refusal("ncols 2\nnrows 2\nxllcorner 4\nyllcorner 50\ncellsize 0.004\n-30 -31\n-32 -33\n"),
              HasSubstr("could be degrees"));
}

TEST(Readers, DoubtfulFilesAreRefusedByCauseAndLine) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {xyz + "1000 0 -9\n", "line 7: duplicate point: line 5"},
      {xyz + "5 5\n", "line 7: \"5 5\" has 2 fields"},
      {xyz + "5 5 deep\n", "line 7: \"deep\" is not a plain number"},
      {"0 1O00 x\n" + xyz, "line 1: \"0 1O00 x\" is neither"},
      {"0;0;1\n1,000;0;1\n0;2,000;1\n", "line 2: the comma in \"1,000\" could mark"},
      {"0;0;1.5\n1,000;0;1\n0;2,000;1\n", "line 2: numbers have a comma"},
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
      {replace_first_copy(gmsh2, "1 3 7", "3 1 2"), "line 15: triangle 2 duplicates triangle 1"},
      {replace_first_copy(gmsh2, "1 3 7", "1 3 8"), "line 15: a triangle uses node 8"},
      {replace_first_copy(gmsh2, "3 2 2 0 1 1 3 7", "3 3 2 0 1 1 2 3 7"),
       "line 15: the mesh has quadrangles"},
      {replace_first_copy(gmsh2, "$Nodes\n4", "$Nodes\n5"), "line 10: \"$EndNodes\" comes too early"},
      {replace_first_copy(gmsh2, "$Elements\n3", "$Elements\n2"), "line 15: \"$Elements\" does not end"},
      {replace_first_copy(gmsh2, "$Nodes\n4", "$Nodes\n99999999999"),
       "line 5: the mesh has 99999999999 nodes"},
      {replace_first_copy(gmsh4, "4.1", "4"), "line 2: Gmsh format 4 is not supported"},
  };
  for (const auto& [file, message] : cases) EXPECT_THAT(refusal(file), HasSubstr(message)) << file;
}

TEST(RightHandSides, TablesGiveColumns) {
  EXPECT_EQ(sides("1.5\n2\n"), (Values{1.5, 2}));
  EXPECT_EQ(sides("Potentials\r\na;b\r\n1,5;3\r\n2;4\r\n"), (Values{1.5, 2, 3, 4}));
  EXPECT_EQ(sides(",volts\n0,7\n1,8\n"), (Values{7, 8}));
  EXPECT_EQ(sides("re,im\n1,2\n3,4\n"), (Values{{1, 2}, {3, 4}}));
  EXPECT_EQ(sides(" (1e+00+2e-01j)\n3-4i\n"), (Values{{1, 0.2}, {3, -4}}));
  EXPECT_EQ(sides("3\n6\n9\n0\n"), (Values{6, 4}));
}

TEST(RightHandSides, WrongOnesAreRefused) {
  EXPECT_THAT(refusal(sides, "1\n2\n3\n"),
              HasSubstr("wrong length: 3 rows, but the surface has 2 cells and 4 points"));
  EXPECT_THAT(refusal(sides, "1.5,2.5\n"), HasSubstr("transpose"));
  EXPECT_THAT(refusal(sides, "1\nnan\n"), HasSubstr("line 2: column 1 is empty or not finite"));
  EXPECT_THAT(refusal(sides, "1,5\n2,25\n"), HasSubstr("line 1: \"1,5\" could be one number or two"));
  const std::string header = npy_header(false, std::array<std::size_t, 1>{2});
  EXPECT_EQ(sides(header + std::string(16, '\0')), (Values{0, 0}));
  EXPECT_THAT(refusal(sides, header + std::string(15, '\0')), HasSubstr("promises 16 bytes"));
  EXPECT_THAT(refusal(sides, replace_first_copy(header, "<f8", "|O8")), HasSubstr("plain numbers"));
}

}  // namespace
}  // namespace bem
