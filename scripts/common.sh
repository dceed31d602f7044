# shellcheck shell=bash
# What the scripts share. Source it from the top of the repository.

# Where packages are unpacked for a user who cannot install them.
local_root=$PWD/.cache/root
conda_root=$PWD/.cache/conda
package_source=${TROTH_PACKAGES:-$(command -v apt-get >/dev/null && echo apt || echo conda)}
# Where the scripts build. CI uses other folders for its other toolchains.
# shellcheck disable=SC2034
build_folder=${TROTH_BUILD_FOLDER:-build}

# Prints whichever of USUAL|ON_DEBIAN_12 is for this host.
for_this_release() { if grep -qs '^12\.' /etc/debian_version; then echo "${1#*|}"; else echo "${1%|*}"; fi; }
system_clang=$(for_this_release 'clang++|clang++-16')

is_installed() { [[ $(dpkg-query --show --showformat='${db:Status-Status}' "$1" 2>/dev/null) == installed ]]; }

# Makes the packages of scripts/conda-packages.txt usable in this shell. It needs no privileges.
use_conda() {
  if [[ $* != build ]]; then
    echo "Only scripts/build and scripts/demo work with conda-forge's packages. This needs Debian's." >&2
    exit 1
  fi
  # Two of CI's stages come here at once.
  local lock
  mkdir -p .cache
  exec {lock}>.cache/conda.lock
  flock $lock
  if ! cmp -s scripts/conda-packages.txt "$conda_root/packages.txt"; then
    local installer
    if ! installer=$(command -v micromamba || command -v mamba || command -v conda); then
      echo "Without apt, Troth gets its compiler and libraries from conda-forge. Put micromamba on PATH." >&2
      exit 1
    fi
    echo "Installing scripts/conda-packages.txt in $conda_root"
    rm -rf "$conda_root"
    "$installer" create --quiet --yes --prefix "$conda_root" --override-channels --channel conda-forge \
      --file scripts/conda-packages.txt
    cp scripts/conda-packages.txt "$conda_root/packages.txt"
  fi
  flock --unlock $lock
  exec {lock}>&-
  export PATH=$conda_root/bin:$PATH CMAKE_PREFIX_PATH=$conda_root CXX=${CXX:-x86_64-conda-linux-gnu-clang++}
}

# Prints the packages of the given groups that are neither installed nor unpacked.
missing_packages() {
  local name group
  while read -r name group _; do
    [[ -z $name || $name == \#* ]] && continue
    [[ -z $group || $group == \#* || " $* " == *" $group "* ]] || continue
    name=$(for_this_release "$name")
    [[ -z $name || -e $local_root/unpacked/$name ]] || is_installed "$name" || echo "$name"
  done <scripts/packages.txt
}

# Makes the packages of the given groups usable in this shell.
need_packages() {
  if [[ $package_source == conda ]]; then
    use_conda "$@"
    return
  fi
  # Debian 12 cannot have both, and its python3-scipy needs the older.
  if is_installed libboost1.74-dev && [[ $(missing_packages) == *libboost1.81-dev* ]]; then
    scripts/unpack-packages "$local_root" libboost1.81-dev
  fi
  local missing
  mapfile -t missing < <(missing_packages "$@")
  if ((${#missing[@]} > 0)); then
    echo "Installing ${missing[*]}"
    if ((EUID == 0)); then
      scripts/install-packages "${missing[@]}"
    elif sudo -n true 2>/dev/null || { [[ -t 0 ]] && sudo -v 2>/dev/null; }; then
      sudo scripts/install-packages "${missing[@]}"
    else
      scripts/unpack-packages "$local_root" "${missing[@]}"
    fi
  fi
  if [[ -d $local_root && $PATH != *$local_root* ]]; then
    local libraries=$local_root/usr/lib/x86_64-linux-gnu
    export PATH=$local_root/usr/bin:$local_root/usr/sbin:$PATH
    export LD_LIBRARY_PATH=$libraries:$local_root/usr/lib${LD_LIBRARY_PATH:+:$LD_LIBRARY_PATH}
    export LIBRARY_PATH=$libraries
    export C_INCLUDE_PATH=$local_root/usr/include/x86_64-linux-gnu:$local_root/usr/include
    export CMAKE_PREFIX_PATH=$local_root/usr
    # These must follow the C++ library's own headers, which include them by #include_next.
    export CXXFLAGS="-idirafter ${C_INCLUDE_PATH/:/ -idirafter } ${CXXFLAGS:-}"
  fi
}

free_kib() {
  local kib limit
  kib=$(awk '/^MemAvailable:/ { print $2 }' /proc/meminfo)
  limit=$(cat /sys/fs/cgroup/memory.max 2>/dev/null || true)
  if [[ $limit =~ ^[0-9]+$ ]] && ((limit / 1024 < kib)); then kib=$((limit / 1024)); fi
  echo "$kib"
}

# Prints how many compilers may run at once: TROTH_JOBS, or one for each core that has 2 GiB of memory.
job_count() {
  local kib cores
  kib=$(free_kib) cores=$(nproc)
  local by_memory=$((kib >> 21 > 0 ? kib >> 21 : 1))
  echo "${TROTH_JOBS:-$((by_memory < cores ? by_memory : cores))}"
}

# configure FOLDER [CMAKE_OPTION...]
configure() { configure_from . "$@"; }

# configure_sanitized FOLDER SANITIZERS
configure_sanitized() {
  configure "$1" -DCMAKE_BUILD_TYPE=Release -DCMAKE_COMPILE_WARNING_AS_ERROR=ON -DCMAKE_CXX_FLAGS_RELEASE=-O1 -DTROTH_SANITIZE="$2"
}

# configure_from SOURCE FOLDER [CMAKE_OPTION...]
configure_from() {
  local launcher options=()
  launcher=$(command -v ccache || true)
  export CXX=${CXX:-$system_clang}
  # CMake keeps the compiler that a folder was first given.
  grep -qsF "set(CMAKE_CXX_COMPILER \"$(command -v "$CXX")\")" "$2"/CMakeFiles/*/CMakeCXXCompiler.cmake || options+=(--fresh)
  # The system's libraries may need a newer C library than conda-forge's compilers link with.
  # Most tests need Debian's packages, so there they are built only for tests/programs/package/check-conda.
  [[ $package_source == conda ]] && options+=(-DCMAKE_IGNORE_PREFIX_PATH='/;/usr;/usr/local' -DBUILD_TESTING="${TROTH_TESTS:-OFF}")
  cmake -G Ninja -S "$1" -B "$2" "${options[@]}" --log-level=WARNING -DCMAKE_CXX_COMPILER_LAUNCHER="$launcher" "${@:3}"
}

# run_tests FOLDER [CTEST_OPTION...]. Most tests start several threads, so each is given four cores.
run_tests() {
  # CTest starts the longest first, but a new folder has no record of them. .ci/run writes one to build-logs/costs.txt.
  local costs=$1/Testing/Temporary/CTestCostData.txt
  [[ -e $costs ]] || install -D --mode 644 tests/costs.txt "$costs"
  ctest --test-dir "$1" --parallel $((($(job_count) + 3) / 4)) --output-on-failure --no-tests=error "${@:2}"
}
