#include "cli/commands/checkup.hpp"

#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/resource.h>
#include <sys/statvfs.h>
#include <sys/vfs.h>

#include <bit>
#include <cstring>

#include "base/limits.hpp"
#include "catalog/child_process.hpp"
#include "catalog/etcd_version.hpp"
#include "catalog/site_catalog.hpp"

namespace troth::cli {

using namespace std::chrono_literals;
using keeper::now;

namespace {

constexpr double gibibyte = 1 << 30;
constexpr Duration slow_sync = 100ms;
constexpr rlim_t least_file_for_etcd = rlim_t{128} << 20;
constexpr rlim_t least_space = rlim_t{2} << 30;
constexpr rlim_t least_space_for_etcd = rlim_t{6} << 30;

Finding judge(bool fine, Grade otherwise, std::string subject, std::string fact, std::string remedy) {
  return {fine ? Grade::ok : otherwise, std::move(subject), std::move(fact), fine ? "" : std::move(remedy)};
}

std::string size_text(std::uint64_t bytes) {
  return fmt::format("{:.1f} GiB", static_cast<double>(bytes) / gibibyte);
}

rlimit limit_on(int resource) {
  rlimit limit{};
  if (::getrlimit(resource, &limit) != 0) keeper::throw_errno("cannot read a limit");
  return limit;
}

std::string limit_text(rlim_t limit) {
  return limit == RLIM_INFINITY ? "no limit" : fmt::format("at most {}", limit);
}

fs::path nearest_existing(const fs::path& path) {
  fs::path folder = fs::absolute(path);
  while (!fs::exists(folder)) folder = folder.parent_path();
  return folder;
}

struct statfs file_system_of(const fs::path& folder) {
  struct statfs system {};
  if (::statfs(nearest_existing(folder).c_str(), &system) != 0)
    keeper::throw_errno("cannot examine " + folder.string());
  return system;
}

// What would stop every job.
std::vector<Finding> find_obstacles(const fs::path& disk, const keeper::Config& config,
                                    std::size_t machines) {
  std::vector<Finding> obstacles;
  if ((file_system_of(disk).f_flags & ST_NOEXEC) != 0) {
    obstacles.push_back({Grade::problem, "disk",
                         nearest_existing(disk).string() + " is mounted noexec, so no program can run there",
                         "name another folder with --disk, --dir or TMPDIR"});
  }
  // A keeper has a socket to each of its domains and watches its process, and a domain watches its nodes.
  const keeper::Shape shape = keeper::shape_of(config, usable_cores(), usable_memory_bytes());
  // It also has several connections with each of its children in the tree, and with the catalog's holders.
  constexpr std::size_t most_children = 32;
  const rlim_t for_others = machines > 1 ? 64 + 8 * std::min(machines, most_children) : 0;
  const rlim_t files = limit_on(RLIMIT_NOFILE).rlim_max;
  if (const rlim_t least = 64 + shape.nodes + 2 * shape.domains + for_others; files < least) {
    obstacles.push_back({Grade::problem, "open files",
                         fmt::format("the limit of {} open files is too few for {} machine(s) of {} node(s)",
                                     files, machines, shape.nodes),
                         fmt::format("raise it (ulimit -Hn) to {} or more, or give fewer --nodes", least)});
  }
  const bool runs_etcd =
      machines >= 3 && config.etcd_endpoints.empty() && catalog::find_program(config.etcd_program);
  const rlim_t space = limit_on(RLIMIT_AS).rlim_cur;
  if (const rlim_t least = runs_etcd ? least_space_for_etcd : least_space; space < least) {
    obstacles.push_back({Grade::problem, "address space",
                         fmt::format("ulimit -v allows {} of address space, and {} needs {}",
                                     size_text(space), runs_etcd ? "etcd" : "a keeper", size_text(least)),
                         "run ulimit -v unlimited"});
  }
  if (const rlim_t size = limit_on(RLIMIT_FSIZE).rlim_cur; runs_etcd && size < least_file_for_etcd) {
    obstacles.push_back({Grade::problem, "file size",
                         fmt::format("ulimit -f allows files of {} MiB, and etcd needs {} MiB", size >> 20,
                                     least_file_for_etcd >> 20),
                         "run ulimit -f unlimited"});
  }
  return obstacles;
}

void check_limits(std::vector<Finding>& findings, const keeper::Shape& shape, std::size_t machines) {
  // A node may have a connection each way with every other domain, and a keeper several for each of its own.
  const rlim_t files = limit_on(RLIMIT_NOFILE).rlim_max;
  const rlim_t files_needed = 256 + 4 * machines * shape.domains;
  findings.push_back(
      judge(files >= files_needed, Grade::problem, "open files", limit_text(files),
            fmt::format("raise the hard nofile limit (ulimit -Hn) to {} or more", files_needed)));
  const rlim_t threads = limit_on(RLIMIT_NPROC).rlim_cur;
  const rlim_t threads_needed = 256 + rlim_t{shape.nodes} * (shape.workers + 4);
  findings.push_back(judge(threads >= threads_needed, Grade::problem, "threads", limit_text(threads),
                           fmt::format("raise the nproc limit (ulimit -u) to {} or more", threads_needed)));
  for (const auto& [resource, subject, flag] :
       {std::tuple(RLIMIT_AS, "address space", 'v'), std::tuple(RLIMIT_FSIZE, "file size", 'f')}) {
    const rlim_t limit = limit_on(resource).rlim_cur;
    findings.push_back(judge(limit == RLIM_INFINITY, Grade::warning, subject,
                             limit == RLIM_INFINITY ? limit_text(limit) : "at most " + size_text(limit),
                             fmt::format("run ulimit -{} unlimited", flag)));
  }
}

// One of the kernel's, or 0 where it is hidden, as in a container.
std::size_t network_setting(const std::string& path) {
  return std::strtoul(keeper::read_text("/proc/sys/net/" + path).value_or("").c_str(), nullptr, 10);
}

// Any host may have to talk to all the others at once, and the first does as they join.
void check_network(std::vector<Finding>& findings, std::size_t hosts) {
  constexpr std::size_t strangers = 128;  // routers, file servers and the like
  const std::size_t ample = std::bit_ceil(2 * hosts);
  if (const std::size_t most = network_setting("ipv4/neigh/default/gc_thresh3"); most != 0) {
    findings.push_back(judge(
        hosts + strangers <= most, Grade::warning, "neighbours",
        fmt::format("the kernel keeps at most {}, for {} host(s)", most, hosts),
        fmt::format(
            "if they share a subnet, healthy ones will seem dead; on each, as root, run: sysctl "
            "net.ipv4.neigh.default.gc_thresh2={} net.ipv4.neigh.default.gc_thresh3={} (or net.ipv6...)",
            ample, 2 * ample)));
  }
  if (const std::size_t most = network_setting("core/somaxconn"); most != 0) {
    findings.push_back(
        judge(hosts <= most, Grade::warning, "callers",
              fmt::format("at most {} can wait at a port, for {} host(s)", most, hosts),
              fmt::format("a start will be slow; as root, run: sysctl net.core.somaxconn={}", ample)));
  }
}

void check_memory(std::vector<Finding>& findings, const keeper::Shape& shape) {
  const std::uint64_t usable = usable_memory_bytes();
  const std::uint64_t budget = shape.domain_memory_bytes * shape.domains;
  findings.push_back(judge(budget <= usable, Grade::problem, "memory",
                           fmt::format("{} for a job, of {}", size_text(budget), size_text(usable)),
                           "give a smaller --memory"));
  findings.push_back(judge(!shape.crowded, Grade::warning, "cores",
                           fmt::format("{} workers on {}", shape.nodes * shape.workers, shape.cores),
                           "give fewer --nodes or --workers"));
  const bool strict = keeper::read_text("/proc/sys/vm/overcommit_memory").value_or("").starts_with('2');
  findings.push_back(judge(!strict, Grade::warning, "overcommit",
                           strict ? "strict, so a job's whole budget is charged at once" : "allowed",
                           "run sysctl vm.overcommit_memory=0, or give a smaller --memory"));
  // The heap is an anonymous mapping, so the size of /dev/shm does not matter.
  constexpr const char* huge_setting = "/sys/kernel/mm/transparent_hugepage/shmem_enabled";
  const std::string huge = keeper::read_text(huge_setting).value_or("[never]");
  // From Linux 6.1 a node can ask for them itself, unless they are denied.
  const std::string kernel = keeper::read_text("/proc/sys/kernel/osrelease").value_or("");
  const bool off = huge.find("[deny]") != std::string::npos ||
                   (huge.find("[never]") != std::string::npos && strverscmp(kernel.c_str(), "6.1") < 0);
  findings.push_back(judge(!off, Grade::warning, "shared memory",
                           off ? "small pages only, which is slower" : "huge pages",
                           fmt::format("as root, run: echo advise > {}", huge_setting)));
}

void check_disk(std::vector<Finding>& findings, const fs::path& folder, const keeper::Shape& shape) {
  constexpr const char* remedy = "use a folder on a local disk, with --dir or --disk";
  try {
    const Instant began = now();
    keeper::Draft probe(folder);
    probe.append("probe");
    OpenFile(probe.path(), O_WRONLY).sync();
    const std::chrono::duration<double, std::milli> took = now() - began;
    findings.push_back(
        judge(took < slow_sync, Grade::warning, "disk speed",
              fmt::format("a synced write in {} takes {:.1f} ms", folder.string(), took.count()), remedy));
  } catch (const std::system_error& error) {
    return findings.push_back({Grade::problem, "disk", error.what(), remedy});
  }
  if (is_in_memory(folder)) {
    findings.push_back({Grade::warning, "disk", "it is memory, so a power loss loses results", remedy});
  } else if (file_system_of(folder).f_type == NFS_SUPER_MAGIC) {
    findings.push_back(
        {Grade::warning, "disk", "it is NFS, so both copies of a result are on one server", remedy});
  }
  const std::uint64_t room = fs::space(folder).available;
  const std::uint64_t budget = shape.domain_memory_bytes * shape.domains;
  findings.push_back(
      judge(room >= 2 * budget, room < gibibyte / 2 ? Grade::problem : Grade::warning, "disk space",
            size_text(room) + " free",
            fmt::format("a job that fills memory needs {} for its checkpoint and a neighbour's; free "
                        "some, or give --checkpoint-dir",
                        size_text(2 * budget))));
}

Finding check_site_etcd(const keeper::Config& config) {
  constexpr const char* remedy = "check --etcd-endpoints and the other options that begin with --etcd-";
  try {
    catalog::Network network(keeper::Tls(config.etcd_authority, {config.etcd_certificate, config.etcd_key}));
    network.log_in(config.etcd_user, config.etcd_password_file);
    const catalog::SiteSurvey survey = catalog::survey_site(network, config.etcd_endpoints, now() + 5s);
    std::string trouble = survey.objection.empty() ? survey.silence : survey.objection;
    if (trouble.empty()) trouble = catalog::try_site_login(network, config.etcd_endpoints, now() + 5s);
    return judge(trouble.empty(), Grade::problem, "etcd",
                 trouble.empty() ? "the site's own answers" : trouble, remedy);
  } catch (const std::runtime_error& error) {
    return {Grade::problem, "etcd", error.what(), remedy};
  }
}

Finding check_checkpoint_dir(const fs::path& folder) {
  try {
    const keeper::Draft probe(nearest_existing(folder));
    return {Grade::ok, "checkpoints", folder.string() + " can be written"};
  } catch (const std::system_error& error) {
    return {Grade::problem, "checkpoints", error.what(), "name another folder with --checkpoint-dir"};
  }
}

Finding check_etcd(const keeper::Config& config, std::size_t machines) {
  if (!config.etcd_endpoints.empty()) return check_site_etcd(config);
  const Grade otherwise = machines >= 3 ? Grade::problem : Grade::warning;
  constexpr const char* remedy =
      "three machines or more need etcd 3.4, or 3.5.3 to 3.5.x (Debian's etcd-server); --etcd says where it "
      "is";
  const std::optional<fs::path> program = catalog::find_program(config.etcd_program);
  if (!program) return {otherwise, "etcd", "not found", remedy};
  const std::string version = catalog::etcd_version(*program, fs::temp_directory_path());
  const bool is_tested = version.starts_with("3.4.") || version.starts_with("3.5.");
  return judge(is_tested && catalog::objection_to_etcd(version).empty(), otherwise, "etcd",
               fmt::format("{}, version {}", program->string(), version), remedy);
}

}  // namespace

std::vector<Finding> check_host(const fs::path& disk, const Json& settings, std::size_t machines,
                                std::size_t hosts) {
  const auto config = settings.get<keeper::Config>();
  const keeper::Shape shape = keeper::shape_of(config, usable_cores(), usable_memory_bytes());
  std::vector<Finding> findings = find_obstacles(disk, config, machines);
  check_limits(findings, shape, std::max(machines, hosts));
  check_network(findings, hosts);
  check_memory(findings, shape);
  check_disk(findings, nearest_existing(disk), shape);
  if (!config.checkpoint_dir.empty()) findings.push_back(check_checkpoint_dir(config.checkpoint_dir));
  findings.push_back(check_etcd(config, machines));
  return findings;
}

void require_fit(const fs::path& disk, const keeper::Config& config, std::size_t machines) {
  const std::vector<Finding> obstacles = find_obstacles(disk, config, machines);
  if (!obstacles.empty()) throw std::runtime_error(obstacles.front().fact + "; " + obstacles.front().remedy);
}

bool is_in_memory(const fs::path& folder) { return lies_in_memory(nearest_existing(folder)); }

}  // namespace troth::cli
