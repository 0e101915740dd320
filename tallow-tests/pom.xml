<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tallow</groupId>
    <artifactId>tallow</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>tallow-tests</artifactId>
  <description>Cluster tests, the simulation and architecture rules.</description>

  <properties>
    <!-- Each fork locks a range of 200 ports, counted from it.port-base. -->
    <it.port-base>20000</it.port-base>
    <it.forks>0.25C</it.forks>
    <!-- These take minutes on few threads, so they run beside the cluster tests. -->
    <long.simulations>SimulationTest, WeekSimulationTest</long.simulations>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.tallow</groupId>
      <artifactId>tallow-cli</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.tallow</groupId>
      <artifactId>tallow-devcluster</artifactId>
      <scope>test</scope>
    </dependency>
    <!-- InstallationIT needs the archive to be built first. -->
    <dependency>
      <groupId>dev.tallow</groupId>
      <artifactId>tallow-dist</artifactId>
      <version>${project.version}</version>
      <type>pom</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.seleniumhq.selenium</groupId>
      <artifactId>selenium-chrome-driver</artifactId>
      <version>4.53.0</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.code-intelligence</groupId>
      <artifactId>jazzer</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.apache.hadoop</groupId>
      <artifactId>hadoop-minikdc</artifactId>
      <version>3.4.2</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.apache.phoenix</groupId>
      <artifactId>phoenix-core-client</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.phoenix</groupId>
      <artifactId>phoenix-core-server</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <forkCount>0.125C</forkCount>
          <runOrder>balanced</runOrder>
          <runOrderStatisticsFileChecksum>unit</runOrderStatisticsFileChecksum>
          <excludes>
            <exclude>${long.simulations}</exclude>
          </excludes>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-failsafe-plugin</artifactId>
        <configuration>
          <forkCount>${it.forks}</forkCount>
          <reuseForks>false</reuseForks>
          <runOrder>balanced</runOrder>
          <runOrderStatisticsFileChecksum>cluster</runOrderStatisticsFileChecksum>
          <includes>
            <include>*IT, ${long.simulations}</include>
          </includes>
          <classesDirectory>${project.build.outputDirectory}</classesDirectory>
          <systemPropertyVariables>
            <it.port-base>${it.port-base}</it.port-base>
          </systemPropertyVariables>
        </configuration>
        <executions>
          <execution>
            <goals>
              <goal>integration-test</goal>
              <goal>verify</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <!-- The unit tests of the other modules alone. -->
    <profile>
      <id>quick</id>
      <properties>
        <maven.test.skip>true</maven.test.skip>
      </properties>
    </profile>
  </profiles>
</project>
