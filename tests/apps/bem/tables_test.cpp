// What a header says is obeyed or refused under every option, and what says nothing needs none.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "bem/input/coordinates.hpp"
#include "bem/input/right_hand_side.hpp"

namespace bem {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

const std::string full_header = "x (m),y (m),depth (m)";
const Unit feet = *parse_unit("ft");
const Reading ignoring{.answers = {.ignores_text = true}};

// `row` has a place for x, y, z and the row's number.
std::string survey(const std::string& head, const std::string& row = "{0},{1},{2}") {
  std::string text = head + '\n';
  int number = 0;
  for (const auto& [x, y, z] : {std::array{0, 0, 5}, {1000, 0, 6}, {0, 900, 7}, {1100, 950, 9}})
    text += fmt::format(fmt::runtime(row), x, y, z, ++number) + '\n';
  return text;
}

std::vector<Point> points(const std::string& text, const Reading& reading = {}) {
  return read_mesh({"in", text}, reading).points;
}

std::string verdict_of(const auto& read) {
  try {
    read();
  } catch (const InputError& error) {
    return error.what();
  }
  return "read";
}

std::string verdict(const std::string& text, const Reading& reading = {}) {
  return verdict_of([&] { points(text, reading); });
}

Mesh two_cells() { return read_mesh({"in", survey(full_header)}, {}); }

Columns loads(const std::string& text, const std::vector<std::string>& roles = {},
              const Answers& answers = {}) {
  return read_right_hand_sides({"f", text}, two_cells(), roles, answers);
}

TEST(Tables, AHeaderThatDoesNotFitIsNeverPassedOver) {
  for (const std::string& file :
       {survey("Northing Easting Water Depth", "{0} {1} {2}"), survey("Easting,Northing,Depth,Remarks"),
        survey("# first y, then x and then z"), survey("# Depths"), survey("(ft) (ft)", "{0} {1} {2}")}) {
    EXPECT_THAT(verdict("Harbour\n" + file), HasSubstr("line 2: ")) << file;
    EXPECT_THAT(verdict("Harbour\n" + file, ignoring), HasSubstr("line 2: ")) << file;
  }
  EXPECT_EQ(verdict(survey("# Depths", "{0},{1},-{2}"), ignoring), "read");
  const Reading skipping{.answers = {.skipped = {{1, 1}}}};
  EXPECT_THAT(verdict(survey("Easting,Northing,Depth,Remarks"), skipping), HasSubstr("names columns"));
  EXPECT_THAT(verdict(survey("ft,ft,ft"), skipping), HasSubstr("names columns"));
  const Reading stated{.vertical = Vertical::depth, .columns = {"2", "1", "3"}, .answers = ignoring.answers};
  EXPECT_EQ(points(survey("Northing Easting Water Depth", "{1} {0} {2}"), stated),
            points(survey(full_header)));
}

TEST(Tables, NoOptionForTextDropsWhatALineNames) {
  const auto skipping = [](std::size_t line) { return Reading{.answers = {.skipped = {{line, line}}}}; };
  EXPECT_THAT(verdict(survey("# Depths in feet"), skipping(1)), HasSubstr("names columns"));
  EXPECT_THAT(verdict(survey("x,y,z") + "All heights in feet", skipping(6)), HasSubstr("names columns"));
  EXPECT_THAT(verdict(survey(full_header) + "x (m),y (m),depth (ft)\n5,5,5", skipping(6)),
              HasSubstr("names columns"));
  EXPECT_THAT(verdict(survey("x,y,-z,note"), {.columns = {"1", "2", "3"}, .answers = ignoring.answers}),
              HasSubstr("--vertical"));
  EXPECT_EQ(verdict(survey(full_header) + full_header + "\n5,5,5", skipping(6)), "read");
  for (const char* head : {"Northing (m),Easting (m),Depth (m)\nX (m),Y (m),Depth (m)", "Bay\nN, E, H, note"})
    EXPECT_THAT(verdict(survey(head), ignoring), HasSubstr("--columns")) << head;
  EXPECT_THAT(verdict(survey("Depth in feet, grid in metres\nx (ft),y (ft),Depth (m)")),
              HasSubstr("is not read"));
}

TEST(Tables, NoOptionDropsWestFromATitleOrAColumn) {
  const Reading all{degrees, metres, Vertical::depth, {"1", "2", "3"}, {}, ignoring.answers};
  const std::string row = "0.{0}1,0.{1}1,{2}";
  EXPECT_THAT(verdict(survey("lon,lat,z,E/W", row + ",W"), all), HasSubstr("hemispheres"));
  EXPECT_EQ(verdict(survey("lon,lat,z,E/W", row + ",E"), all), "read");
  for (const char* head :
       {"Longitude positive west\nlon,lat,z", "Lon WGS84 (W),lat,z", "Lon West Lat North Water Depth"})
    EXPECT_THAT(verdict(survey(head, row), all), HasSubstr("the other way")) << head;
  EXPECT_EQ(verdict(survey("West Bay\nlon,lat,z", row), all), "read");
}

TEST(Tables, BracketsAndRulesDoNotHideAHeader) {
  EXPECT_EQ(points(survey("Harbour\nEasting,Northing,Depth (m, MSL)"), ignoring),
            points(survey(full_header)));
  for (const char* head : {"x y depth\n(ft) (ft) (ft)\n==========", "x y depth\n(ft) (ft) (ft)\n--- --- ---",
                           "x y depth\n----------\n(ft) (ft) (ft)"})
    EXPECT_EQ(points(survey(head, "{0} {1} {2}")), points(survey("x,y,depth"), {feet, feet})) << head;
}

TEST(Tables, ARowOfUnitsMayLeaveOutTheLastColumns) {
  EXPECT_EQ(points(survey("id,x,y,depth,kind\n-,ft,ft,ft,", "{3},{0},{1},{2},mud")),
            points(survey("x,y,depth"), {feet, feet}));
}

TEST(Tables, NoOptionDropsTheSignOfXOrY) {
  const Reading all{metres, metres, Vertical::depth, {"1", "2", "3"}, {}, ignoring.answers};
  for (const char* head :
       {"Longitude (°W),y,z", "Westing,y,z", "x,Latitude S,z", "-x,y,z", "x,y (positive down),z",
        "x (negative),y,z", "x,y (positive south),z", "x (m - 50),y,z"})
    EXPECT_THAT(verdict(survey(head), all), HasSubstr("may count the other way")) << head;
  for (const char* head : {"x (negative west),y (positive north),z", "x (UTM 33 S),y (WGS-84),z"})
    EXPECT_EQ(verdict(survey(head), all), "read") << head;
  for (const std::string name : {"0.1 z", "2z", "z (-)", "z_-m", "z (m-)"})
    EXPECT_THAT(verdict(survey("x,y," + name)), HasSubstr("is not understood")) << name;
  EXPECT_THAT(verdict(survey("x (Ouest),y,z"), {metres}), HasSubstr("\"ouest\""));
  EXPECT_THAT(verdict(survey("x,y,Elevation (m + 50)")), HasSubstr("\"+ 5\""));
}

TEST(Tables, ColumnsThatSayNothingNeedNoOption) {
  const std::vector<Point> wanted = points(survey("x,y,z"));
  for (const std::string name : {"id", "fid", "index", "Unnamed: 0", "Point"})
    EXPECT_EQ(points(survey(name + ",x,y,z", "{3},{0},{1},{2}")), wanted) << name;
  EXPECT_EQ(points(survey("x,y,z,notes", "{0},{1},{2},")), wanted);
  EXPECT_EQ(points(survey("band,y,x,spatial_ref,band_data", "1,{1},{0},0,{2}")), wanted);
  EXPECT_THAT(verdict(survey("x,y,z,in feet", "{0},{1},{2},")), HasSubstr("\"in feet\" is not read"));
  EXPECT_THAT(verdict(survey("x,y,z,k", "{0},{1},{2},100")), HasSubstr("\"k\" is not read"));
  EXPECT_THAT(read_receivers({"at", "name,x,y,z\nH1,5,6,7\nH2,8,9,1\n"}, two_cells()),
              ElementsAre(Point{5, 6, -7}, Point{8, 9, -1}));
  EXPECT_THAT(read_receivers({"at", "Receiver X,Receiver Y,Receiver Depth\n5,6,7\n"}, two_cells()),
              ElementsAre(Point{5, 6, -7}));
  for (const char* file :
       {"u,x,y,z\nft,5,6,7\n", "x,y,z,k\n5,6,7,100\n", "u,x,y,z\npied,5,6,7\npied,1,2,3\n"})
    EXPECT_THAT(verdict_of([&] {
                  read_receivers({"at", file}, two_cells());
                }),
                HasSubstr("is not read"))
        << file;
}

TEST(Tables, UnderAFullHeaderATitleOrColumnPassesUnlessItsWordsDiffer) {
  const std::vector<Point> wanted = points(survey(full_header));
  for (const std::string text :
       {"Description", "time", "St Mary's Bay 14/10/2026", "Depths in metres", "== Leg 2 ==", "UTM zone 10N",
        "Survey 10 May 2019/20", "Temperature (°C)", "Quality (1-10)"}) {
    EXPECT_EQ(points(survey(text + '\n' + full_header)), wanted) << text;
    if (text.starts_with("Depths")) continue;
    const Mesh mesh = read_mesh({"in", survey(full_header + ',' + text, "{0},{1},{2},calm")}, {});
    EXPECT_EQ(mesh.points, wanted) << text;
    EXPECT_THAT(mesh.account, Contains(HasSubstr(text)));
  }
  for (const std::string text : {"all in feet", "values x100", "scale", "positive up", "negative values"}) {
    for (const std::string& file :
         {survey(text + '\n' + full_header), survey(full_header + ',' + text, "{0},{1},{2},calm")}) {
      EXPECT_THAT(verdict(file), HasSubstr('"' + text + "\" is not read")) << file;
      EXPECT_EQ(points(file, ignoring), wanted) << file;
      EXPECT_THAT(read_mesh({"in", file}, ignoring).account, Contains(HasSubstr(text)));
    }
  }
}

TEST(Tables, PointsThatMayAllMarkThousandsAreAskedAbout) {
  const std::string rows = "0;0;-2.005\n1.000;0;-2.006\n0;900;-2.007\n";
  EXPECT_THAT(verdict(full_header + '\n' + rows), HasSubstr("--decimal in:comma"));
  EXPECT_EQ(points(full_header + '\n' + rows, {.answers = {.dialect = {.decimal = ','}}})[1],
            (Point{1000, 0, -2006}));
  for (const char* row : {"0.125;5;-3\n", "5.25;5;-3\n", "1200;5;-3\n", "1200.125;5;-3\n"})
    EXPECT_EQ(points(full_header + '\n' + rows + row)[1], (Point{1, 0, -2.006})) << row;
  EXPECT_EQ(verdict(full_header + "\n0,0,2.005\n1.000,0,2.006\n0,900,2.007\n"), "read");
}

TEST(Tables, TextAfterAGridsMarkerIsNoWord) {
  const auto grid = [](const std::string& marker, const std::string& height) {
    return fmt::format(
        "ncols 2\nnrows 2\nxllcorner 0\nyllcorner 0\ncellsize 1000\nNODATA_value {}\n5 6\n7 {}\n", marker,
        height);
  };
  for (const char* marker : {"0#land", "0=land"}) EXPECT_THAT(verdict(grid(marker, "0")), HasSubstr(marker));
  EXPECT_EQ(verdict(grid("-1.#QNAN", "-1.#QNAN")), "read");
}

TEST(Loads, APlainNameNeedsNoOption) {
  for (const char* file :
       {"# p\n7\n8\n", "Incident pressure (Pa)\n7\n8\n", "load_100\n7\n8\n", "station,p\nA,7\nB,8\n",
        "p,notes\n7,\n8,\n", "p at 50 Hz\n7\n8\n", "n,p\n1,7.0\n2,8.0\n", "station name,p\nA,7\nB,8\n",
        "p [-]\n7\n8\n", "Case 1 - 50Hz\n7\n8\n", "src_x1\n7\n8\n"})
    EXPECT_THAT(loads(file).values, ElementsAre(7.0, 8.0)) << file;
  for (const char* file :
       {"# load1,load2\n7,1.5\n8,2.5\n", "# load1 load2\n7 1.5\n8 2.5\n", "x9,x10\n7,1.5\n8,2.5\n"})
    EXPECT_THAT(loads(file).values, ElementsAre(7.0, 8.0, 1.5, 2.5)) << file;
  EXPECT_THAT(loads("# p\n7\n8\n").account, HasSubstr("\"p\""));
}

TEST(Loads, OtherWordsAboveThemAreQuoted) {
  for (const std::string text : {"scale factor 0.01", "Arvot on kerrottu sadalla", "signs are reversed",
                                 "p (kPa)", "p_mV", "rows run from the last point to the first", "p (Torr)",
                                 "p(mmHg)", "p millibar", "p_fathoms", "0.01p", "100x p", "p÷100"}) {
    for (const std::string mark : {"# ", ""})
      EXPECT_THAT(verdict_of([&] { loads(mark + text + "\n7\n8\n"); }), HasSubstr(text)) << mark;
  }
}

TEST(Loads, NoOptionDropsASignOrAFactor) {
  for (const std::string head :
       {"Re(p),-Im(p)", "Re(p) [kPa],Im(p) [Pa]", "Re(p)*100,Im(p)*100", "Re(p),Im(-p)", "Re(p),Im(conj p)",
        "Values times 100, sign reversed", "p/1000,q", "p_x100,q", "p x100,q x100", "Re(p),100 Im(p)",
        "Re(p)[Pa],Im(p)[mmHg]", "# -p,-q", "Re(p),-Im(p),note", "Re(p),-Im(p)\nkPa,kPa"}) {
    for (const std::vector<std::string>& roles : {std::vector<std::string>{}, {"re", "im"}}) {
      EXPECT_THAT(verdict_of([&] { loads(head + "\n7,1.5\n8,2.5\n", roles, ignoring.answers); }),
                  HasSubstr("line 1: "))
          << head;
    }
  }
  EXPECT_EQ(loads("Re(p),Im(p)\nV,V\n7,1.5\n8,2.5\n").count, 1);
  EXPECT_THAT(verdict_of([] {
                loads("Re(p),Im(p)\n7,1.5\n8,2.5\n", {}, {.skipped = {{1, 1}}});
              }),
              HasSubstr("--rhs-columns"));
  EXPECT_THAT(verdict_of([] { loads("real part imaginary part\n7 1.5\n8 2.5\n", {}, ignoring.answers); }),
              HasSubstr("--rhs-columns"));
}

}  // namespace
}  // namespace bem
