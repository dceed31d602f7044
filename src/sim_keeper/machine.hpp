// What outlasts a modelled keeper: its machine's disk and place in the network.
#pragma once

#include "folder/leftovers.hpp"
#include "sim_keeper/scheduler.hpp"

namespace troth::keeper::simulated {

class Keeper;

// A program, a result or an annex, in its real format.
struct File {
  std::string bytes;
  Stray header;  // what a keeper reads in it

  [[nodiscard]] const Blob& blob() const { return header.blob; }
};
using FilePointer = std::shared_ptr<const File>;

[[nodiscard]] inline FilePointer make_file(std::string bytes, Stray header) {
  Checksum checksum;
  checksum.add(bytes);
  header.blob = checksum.blob();
  return std::make_shared<const File>(File{std::move(bytes), std::move(header)});
}

// How far a modelled job has come; see program.hpp.
struct Work {
  unsigned steps = 0;
  unsigned files = 0;  // emitted
  Names messages{};    // the hashes of those that it has read
};

struct Part {
  Checkpoint checkpoint;
  std::uint32_t domain = 0;
  std::string saver;
  Work work;
};

struct Disk {
  struct Kept {
    FilePointer file;
    std::string life;
    bool is_unaccepted = false;
    bool is_provisional = false;
  };

  std::map<std::string, Kept> kept;          // by kept_name()
  std::map<std::string, FilePointer> cache;  // by hash
  std::multimap<std::string, Part> parts;    // by job
  std::string acquaintances;
};

struct Machine {
  std::string name;  // and its address
  std::string failure_domain;
  Disk disk{};
  Keeper* keeper = nullptr;  // null while it is off
  bool is_dark = false;      // it is off, and does not even refuse a connection
  bool is_cut_off = false;   // from the catalog, and from every machine that is not
  Duration lag{};            // added to all that it sends and gets
  bool is_gone = false;      // for good, with its disk
};
using Machines = std::map<std::string, Machine>;

}  // namespace troth::keeper::simulated
