# `make jar` builds the library into OUT, and needs only a JDK 17 and Gson. `make` adds the prover's native libraries.
OUT ?= $(abspath ../../dist/java)
JARS ?= /usr/share/java
JDK ?= $(patsubst %/bin/javac,%,$(realpath $(shell command -v javac)))

JAVAC = javac --release 17 -encoding UTF-8 -Xlint:all,-path,-classfile -Werror
LIBRARY = $(OUT)/regioncheck.jar:$(JARS)/gson.jar
EXAMPLE = $(LIBRARY):$(OUT)/example:$(JARS)/bcprov.jar
TESTS = $(EXAMPLE):$(OUT)/tests:$(JARS)/bcpkix.jar:$(JARS)/bcutil.jar:$(JARS)/junit-platform-console-standalone.jar

.PHONY: all jar example test lint

all: jar
	$(MAKE) -C ../c OUT=$(OUT)
	$(CC) -std=c11 -O2 -Wall -Wextra -Werror -shared -fPIC -I$(OUT) -I$(JDK)/include -I$(JDK)/include/linux \
		-o $(OUT)/libregioncheck_jni.so src/main/c/prover.c -L$(OUT) -lregioncheck -Wl,-rpath,'$$ORIGIN'

jar:
	rm -rf $(OUT)/classes
	$(JAVAC) -cp $(JARS)/gson.jar -d $(OUT)/classes -h $(OUT) src/main/java/regioncheck/*.java
	jar --create --file $(OUT)/regioncheck.jar -C $(OUT)/classes .

example: all
	$(JAVAC) -cp $(EXAMPLE) -d $(OUT)/example ../../examples/java/sportsbook/*.java

test: example
	rm -rf $(OUT)/tests
	$(JAVAC) -cp $(TESTS) -d $(OUT)/tests src/test/java/*/*.java
	java -Djava.library.path=$(OUT) -cp $(TESTS) org.junit.platform.console.ConsoleLauncher \
		--scan-classpath $(OUT)/tests --include-engine junit-jupiter --fail-if-no-tests --details summary --disable-banner

lint:
	checkstyle -c checkstyle.xml src/main/java src/test/java ../../examples/java/sportsbook
