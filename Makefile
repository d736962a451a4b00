# A front end to the CMake presets.
#
#   make                              build banyan, banyan-bench and libbanyan.so in build/
#   make dependencies                 install the Debian packages that `make` needs
#   make install [PREFIX=/usr/local]
#   make deb                          build a Debian package in build/
#   make demo                         launch and wire up a job on this machine
#   make compare                      time 64 x 64 and 256 x 64 under banyan and Hydra 5
#   make test [PRESET='asan tsan']    run the tests of one or more presets
#             [TEST_OPTIONS=--record]  options of tools/run_tests.py
#   make test-known-issues            run the scripts of docs/known-issues.md, which may fail
#   make test-rhel9                   build with the compiler and glibc of RHEL 9, and run a job
#   make fuzz [FUZZ_SECONDS=60]       run each fuzzer for that long
#   make lint [FILES='PATH...']       run clang-format, clang-tidy, ruff and mypy
#   make format [FILES='PATH...']
#
# demo, compare, test, fuzz, lint and format first install the packages that they lack.

PREFIX ?= /usr/local
PRESET = release
FUZZ_SECONDS = 60
BUILD_DIRECTORY = $(patsubst build-release,build,$(PRESET:%=build-%))
export JOB_COUNT := $(or $(JOB_COUNT),$(shell tools/get-job-count))

# Debian 12 has no ruff. Set RUFF to use an installed one in place of conda-forge's.
LOCAL_RUFF = build-ruff/bin/ruff
export RUFF ?= $(LOCAL_RUFF)
CONDA_PLATFORM = linux-$(subst x86_,,$(shell uname -m))

BUILD_PACKAGES = lowdown cmake ninja-build g++ libasio-dev libssl-dev libflatbuffers-dev \
  flatbuffers-compiler libcli11-dev libfmt-dev nlohmann-json3-dev libxxhash-dev liblz4-dev python3 \
  libzstd-dev pkgconf libpmix-dev libhwloc-dev
DEB_PACKAGES = dpkg-dev file
TEST_PACKAGES = $(BUILD_PACKAGES) $(DEB_PACKAGES) \
  ccache librapidcheck-dev libgtest-dev libgmock-dev libbenchmark-dev \
  python3-pytest python3-pytest-xdist python3-pytest-timeout openssh-server openssh-client \
  python3-matplotlib python3-psutil iproute2 nftables mpich libmpich-dev openmpi-bin libopenmpi-dev \
  gfortran elfutils gdb strace valgrind python3-mpi4py python3-h5py-mpi hpcc slurmctld slurmd slurm-client tcsh
FUZZ_PACKAGES = $(TEST_PACKAGES) clang-22 libclang-rt-22-dev llvm-22
LINT_PACKAGES = $(FUZZ_PACKAGES) clang-format clang-tidy-22 mypy

# MPI libraries that Debian lacks. conda-forge's Open MPI 4.1 has its own PMIx 3.2.
MPI_PACKAGE_openmpi4 = openmpi=4.1.6
MPI_PACKAGE_openmpi5 = openmpi=5.0
MPI_PACKAGE_pmix6 = libpmix=6.1.0
MPI_PACKAGE_mpich5 = mpich=5.0
MPI_PACKAGE_intel = impi_rt=2021.17
MPI_DIRECTORIES = $(addprefix build-mpi/,openmpi4 openmpi5 pmix6 mpich5 $(if $(filter linux-64,$(CONDA_PLATFORM)),intel))

.NOTPARALLEL:
.PHONY: all install deb demo compare test test-known-issues test-rhel9 fuzz lint format clean configure-lint configure-tests build-tests \
  dependencies test-dependencies lint-dependencies conda-dependencies

all: $(BUILD_DIRECTORY)/build.ninja
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOB_COUNT) --target product

install: all
	cmake --install $(BUILD_DIRECTORY) --prefix "$(PREFIX)"

deb: dependencies all
	@tools/install-packages $(DEB_PACKAGES)
	cpack --config build/CPackConfig.cmake -B build

demo: dependencies all
	/usr/bin/python3 bench/wireup.py --launches 3 --pause 0 -- --local-nodes 32 --ppn 16 \
	  --spawn-delay 50ms --spawn-concurrency 1

compare: dependencies all build-mpi/mpich5
	@tools/install-packages iproute2
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOB_COUNT) --target peer-comparison
	/usr/bin/python3 bench/compare_peers.py --build $(BUILD_DIRECTORY) --mpich5 build-mpi/mpich5 \
	  --launchers banyan,hydra5 64x64 256x64

test: build-tests $(MPI_DIRECTORIES) build-recipes build-torch
	tools/run_tests.py --job-count $(JOB_COUNT) $(TEST_OPTIONS) $(BUILD_DIRECTORY)

test-known-issues: build-tests $(MPI_DIRECTORIES)
	tools/run_tests.py --known-issues build

test-rhel9: dependencies build-rhel9/toolchain
	dpkg --listfiles $(BUILD_PACKAGES) | grep '^/usr/include/.*\.' | \
	  xargs cp --parents --preserve=timestamps --target-directory=build-rhel9
	cmake --preset rhel9
	cmake --build build-rhel9 --parallel $(JOB_COUNT) --target product
	build-rhel9/bin/banyan run --local-nodes 4 --ppn 4 build-rhel9/bin/banyan-bench wireup --pattern all

fuzz:
	@tools/install-packages $(FUZZ_PACKAGES)
	cmake --preset fuzz
	cmake --build build-fuzz --parallel $(JOB_COUNT) --target fuzzers
	tools/run-fuzzers $(FUZZ_SECONDS)

lint: configure-lint
	tools/lint $(FILES)

format: lint-dependencies
	tools/lint --format $(FILES)

clean:
	rm -rf build build-asan build-tsan build-fuzz build-mpi build-recipes build-rhel9 build-ruff build-torch

$(BUILD_DIRECTORY)/build.ninja:
	cmake --preset $(PRESET) -DBUILD_TESTING=OFF

configure-lint: lint-dependencies configure-tests
	cmake --build build --target banyan_schemas

configure-tests: test-dependencies
	for preset in $(PRESET); do cmake --preset $$preset -DBUILD_TESTING=ON || exit; done

build-tests: configure-tests
	for directory in $(BUILD_DIRECTORY); do cmake --build $$directory -j $(JOB_COUNT) || exit; done

dependencies:
	@tools/install-packages $(BUILD_PACKAGES)

test-dependencies:
	@tools/install-packages $(TEST_PACKAGES)

lint-dependencies: $(filter $(LOCAL_RUFF),$(RUFF))
	@tools/install-packages $(LINT_PACKAGES)

conda-dependencies: $(MPI_DIRECTORIES) build-recipes build-torch build-rhel9/toolchain

build-rhel9/toolchain:
	micromamba create --yes --quiet --prefix "$(CURDIR)/$@" --channel conda-forge \
	  gxx_impl_$(CONDA_PLATFORM)=11 sysroot_$(CONDA_PLATFORM)=2.34

$(MPI_DIRECTORIES): build-mpi/%:
	micromamba create --yes --quiet --prefix "$(CURDIR)/$@" --channel conda-forge $(MPI_PACKAGE_$*)

# The programs that the scripts of docs/recipes.md call.
build-recipes:
	micromamba create --yes --quiet --prefix "$(CURDIR)/$@" --channel conda-forge \
	  apptainer=1.4 ecflow=5 jax=0.10 'jaxlib=*=cpu*'

build-torch:
	micromamba create --yes --quiet --prefix "$(CURDIR)/$@" --channel conda-forge pytorch-cpu=2

$(LOCAL_RUFF):
	micromamba create --yes --quiet --prefix "$(CURDIR)/build-ruff" --channel conda-forge ruff=0.16
