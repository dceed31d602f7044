// A file is read only in the units, signs and order that it states, whatever its words.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "bem/input/coordinates.hpp"

namespace bem {
namespace {

using testing::AllOf;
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

TEST(Statements, AnUnknownWordOrNumberInAUnitsPlaceIsQuoted) {
  for (const std::string remark : {"Depths (fms)",
                                   "Elevation (yds)",
                                   "Depths (braccia)",
                                   "Depths [Klafter]",
                                   "z (varas below datum)",
                                   "X,Y: Kms",
                                   "Depth: rods",
                                   "z = ells",
                                   "depth/sazhen",
                                   "Elevation, shaku",
                                   "Tiefe in Ellen",
                                   "Dybde i tommer",
                                   "Hoehe in Dezimeter",
                                   "m,m,fms",
                                   "m,m,rods",
                                   "Scale 0.01",
                                   "Scale 100",
                                   "ZSCALE 0.1",
                                   "Faktor 0,01",
                                   "Elevation x100",
                                   "Values: 100 x elevation",
                                   "z_units 0.3048",
                                   "ZUNITS 2",
                                   "conversion 0.3048",
                                   "Imperial units",
                                   "All data are given in customary units",
                                   "Enhet: fot",
                                   "Alle dybder i Fot",
                                   "De diepte in Voet",
                                   "Water depth in FTH",
                                   "Water depth in kPa",
                                   "Water depth: [0.01 m]",
                                   "Water depth: 1/10 m",
                                   "Water depth (1e-2 m)",
                                   "Water depth in m*100",
                                   "All elevations in m/100",
                                   "Coordinates in 1000 m",
                                   "Divide z by 100",
                                   "Divide by 100",
                                   "Scale x and y by 0.5",
                                   "Add 500000 to x",
                                   "Einheit Fuss",
                                   "Two-way time (ms)",
                                   "SRID 2230",
                                   "State Plane California V",
                                   "All measurements in links"}) {
    for (const std::string& head : {"# " + remark, "x,y,z\n# " + remark}) {
      EXPECT_THAT(verdict(survey(head)), AllOf(HasSubstr(remark), HasSubstr("--height-units"))) << head;
      EXPECT_EQ(verdict(survey(head), {metres, metres, Vertical::height}), "read") << head;
    }
  }
}

std::vector<std::string> lines_of(const std::string& file) {
  std::ifstream in(REMARKS + file);
  std::vector<std::string> lines;
  for (std::string line; std::getline(in, line);) lines.push_back(line);
  EXPECT_GT(lines.size(), 100);
  return lines;
}

// A model wrote both lists.
TEST(Statements, OneInAnotherLanguageIsQuoted) {
  for (const std::string& remark : lines_of("statements.txt")) {
    EXPECT_THAT(verdict(survey("# " + remark + "\nx,y,z")), AllOf(HasSubstr(remark), HasSubstr(" --")));
    EXPECT_EQ(verdict(survey("# " + remark + "\nx,y,z"), {metres, metres, Vertical::height, {"1", "2", "3"}}),
              "read");
  }
  EXPECT_THAT(verdict(survey("# Todos os valores em p\xE9s")), HasSubstr("em p?s"));
}

TEST(Statements, TitlesInOtherLanguagesAreRead) {
  for (const std::string& title : lines_of("titles.txt")) EXPECT_EQ(verdict(survey("# " + title)), "read");
}

TEST(Statements, AUnitAfterAWideColonIsNoticed) {
  EXPECT_THAT(verdict(survey("# 单位：英尺")), HasSubstr("--height-units"));
}

TEST(Statements, UnknownWordsBesideOneAxisMayBeAHeader) {
  for (const std::string title :
       {"North West Down", "South East Value", "Nord East Value", "Breite Long Wert", "Dybde i Fot",
        "Depth in Klafter", "Depth in kPa", "Depth: [0.01 m]", "Depth: 1/10 m", "Depth in m*100",
        "Depth: (neg) values", "Height: above bed"})
    EXPECT_THAT(verdict(survey("# " + title), {.vertical = Vertical::depth}), HasSubstr("line 1")) << title;
  for (const std::string title : {"Depth in metres", "Dybde i meter", "Depth: positive down"})
    EXPECT_EQ(verdict(survey("# " + title), {.vertical = Vertical::depth}), "read");
}

TEST(Statements, ASignInOtherWordsIsQuoted) {
  for (const std::string remark :
       {"ZPOSITIVE Down", "z positiv nach unten", "Sign convention: oceanographic",
        "The z axis points into the water", "Negate z", "Flip the sign of the values"}) {
    EXPECT_THAT(verdict(survey("# " + remark)), AllOf(HasSubstr(remark), HasSubstr("--vertical")));
    EXPECT_EQ(verdict(survey("# " + remark), {.vertical = Vertical::depth}), "read");
  }
}

TEST(Statements, AnotherOrderIsQuotedOnOneLineOrSeveral) {
  for (const char* head : {"# 1: northing\n# 2: easting\n# 3: elevation",
                           "# 0 north\n# 1 east\n# 2 up",
                           "# northing\n# easting",
                           "# Column 2: easting (m)\n# Column 1: northing (m)",
                           "# The first column is the northing",
                           "# 1: Pohjoinen\n# 2: Ita\n# 3: Taso",
                           "# Format: N E Z",
                           "# Format: NEZ",
                           "# A: northing\n# B: easting",
                           "# X and Y are swapped",
                           "# YXZ file",
                           "Nord Est Prof",
                           "# Columns: sever vychod vyska",
                           "# x north, y east",
                           "# Axis order: YX",
                           "# Coordinate order: northing first",
                           "# Local NED coordinates in metres",
                           "# Frame: NWU",
                           "# y axis points south",
                           "# x -> west",
                           "# y increases from north to south",
                           "# +x north",
                           "# x: south-north",
                           "# Swap x and y before use",
                           "# x is northing and y is easting\nx,y,z"}) {
    EXPECT_THAT(verdict(survey(head)), AllOf(HasSubstr("line 1"), HasSubstr("--columns"))) << head;
    EXPECT_EQ(verdict(survey(head), {.columns = {"2", "1", "3"}}), "read") << head;
  }
}

TEST(Statements, AColumnOfAnyNameMayStateAUnit) {
  for (const auto& [name, value] :
       std::vector<std::pair<std::string, std::string>>{{"ZUnits", "ft"},
                                                        {"VUNITS", "feet"},
                                                        {"Einheit", "Klafter"},
                                                        {"u", "fathoms"},
                                                        {"crs", "EPSG:2230"},
                                                        {"srid", "2230"},
                                                        {"system", "EPSG:2230"},
                                                        {"scale", "0.01"},
                                                        {"scale", "10000"},
                                                        {"mapunit", "Feet"},
                                                        {"ZUnit", "0.3048"},
                                                        {"sense", "positive down"}}) {
    EXPECT_THAT(verdict(survey("x,y,z," + name, ',' + value)),
                HasSubstr(fmt::format("\"{}: {}\"", name, value)));
  }
  for (const auto& [name, value] : std::vector<std::pair<std::string, std::string>>{{"ZUnits", "m"},
                                                                                    {"crs", "EPSG:32631"},
                                                                                    {"crs", "UTM31N"},
                                                                                    {"scale", "1"},
                                                                                    {"scale", "25000"},
                                                                                    {"vessel", "Fathom"},
                                                                                    {"mapunit", "Qal"},
                                                                                    {"pulse", "FM"},
                                                                                    {"direction", "90"},
                                                                                    {"bed", "M"}})
    EXPECT_EQ(verdict(survey("x,y,z," + name, ',' + value)), "read");
}

TEST(Statements, TheUsualDirectionsAreRead) {
  for (const std::string title :
       {"x runs west to east, y runs south to north", "x: west-east", "y: north-south", "x east, y north",
        "Easting (X) Northing (Y) Elevation (Z)", "Survey of Block X North"})
    EXPECT_EQ(verdict(survey("# " + title + "\nx,y,z")), "read");
}

TEST(Statements, OrdinaryTitlesAreRead) {
  for (const std::string title : {"Petrel Bank survey, second leg",
                                  "North Ridge survey",
                                  "East Bay 2024",
                                  "Vessel: RV Petrel, line 7",
                                  "Bathymetry: Petrel Bank",
                                  "Bathymetry (Oslofjord)",
                                  "Elevation (cleaned)",
                                  "Elevation (NOAA)",
                                  "Elevation (preliminary)",
                                  "Positions: GPS",
                                  "Positions: Seapath",
                                  "Coordinates: Cartesian",
                                  "Vertical datum: Newlyn",
                                  "Metric units",
                                  "Geological units on the outer shelf",
                                  "Survey unit 4",
                                  "Format: X Y Z",
                                  "Format: ASCII text file",
                                  "Resolution 0.1",
                                  "Grid 100x100",
                                  "Surveyed by Ned",
                                  "1: easting\n# 2: northing\n# 3: elevation",
                                  "Column 2: northing\n# Column 1: easting",
                                  "North: 6650000\n# East: 431000",
                                  "Line 2 north",
                                  "x: east, y: north, z: up",
                                  "x is positive east",
                                  "Gain 10",
                                  "Seabed: mud",
                                  "Height (NAP)",
                                  "bathy_export",
                                  "Map scale 1000",
                                  "Unit Alpha",
                                  "Columns: separated by spaces",
                                  "Fields: space separated values",
                                  "Order: north to south",
                                  "Order: row by row",
                                  "Survey order: S-44 Special",
                                  "USGS NED",
                                  "Høydereferanse: Sjøkartnull",
                                  "Höhenbezug: Normalhöhennull",
                                  "Koordinatsystem: lokalt",
                                  "elevation_model",
                                  "bathy_pts",
                                  "单位：米",
                                  "Grid 10 m x 10 m",
                                  "Height accuracy: 0.1 m",
                                  "Air pressure 1013 hPa",
                                  "Max x 1000",
                                  "Origin x = 100"})
    EXPECT_EQ(verdict(survey("# " + title)), "read");
}

TEST(Statements, DegreesAreNoticedUnderAnyName) {
  for (const char* rows : {"5.13,60.51,176\n5.14,60.51,150\n5.13,60.52,190\n",
                           "5,60,100\n7,60,100\n5,62,100\n", "-10,40,4000\n5,40,200\n-10,55,900\n"})
    EXPECT_THAT(verdict(std::string("Easting,Northing,Depth\n") + rows), HasSubstr("could be degrees"))
        << rows;
  EXPECT_EQ(verdict("Easting,Northing,Depth\n10,10,60\n50,10,61\n10,50,63\n"), "read");
}

TEST(Statements, NegativeDepthsOfReceiversBesidePositiveOnesHaveTwoReadings) {
  EXPECT_THAT(verdict(survey("x,y,depth"), {}, "x,y,Depth\n5,5,-2\n"), HasSubstr("z (positive down)"));
  EXPECT_EQ(verdict(survey("x,y,depth"), {}, "x,y,z (positive down)\n5,5,-2\n"), "read");
}

}  // namespace
}  // namespace bem
